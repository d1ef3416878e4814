"""One keeper is cut off from all other boards, though the outstation reaches it. A master gives the stop while the
outstation reaches only that one (unknown), and later turns it off through the majority (confirmed). When the cut
heals, long after `save_within_s`, the stop is saved and every inverter stops. The master's repeated off is then
refused for good. With --without the stop was sent while no keeper was in reach. It needs nft, and a network
namespace of its own.
"""

from time import sleep

from rig.cluster import KEEPERS
from rig.grids.street import one_inverter, rated
from rig.links import drop, heal
from rig.modbus import ModbusMaster
from rig.story import WITHOUT, main, needs, now, until


def story(poletop):
    c, inverter = one_inverter(poletop, rated(failsafe_kw=1), 701)
    c.scada('modbus = { listen = "127.0.0.1:5020" }', 'stop = [{ name = "stop", modbus = 0 }]')
    master = ModbusMaster()
    needs(lambda: master.coil(0) == 0, "the stop point")
    leader = c.leader()
    lone = next(it for it in reversed(KEEPERS) if it != leader)
    apart = [f"ip {way} {c.hosts[lone]} meta l4proto udp" for way in ("saddr", "daddr")]
    drop(*apart, *(f"ip daddr {c.hosts[it]} tcp dport 7400" for it in KEEPERS if it != lone or WITHOUT))
    sleep(3)
    began, on = now(), master.set_coil(0, True)
    drop(*apart)
    needs(lambda: master.set_coil(0, False) == 0, "a confirmed off", gap=1)
    print(f"on: exception {on}; off confirmed at {now() - began:.0f} s; the inverter has {inverter.limit_kw()} kW")
    sleep(max(0, began + 30 - now()))
    heal()
    if not until(lambda: inverter.limit_kw() == 0, 25):
        return []
    late = now() - began
    sleep(3)
    print(c.must("overrides"), "the master's next offs:", [master.set_coil(0, False) for _ in range(3)])
    return [
        f"the stop came into force {late:.0f} s after it was sent (save_within_s is 10), and after its off had been confirmed"
    ]


main(story)
