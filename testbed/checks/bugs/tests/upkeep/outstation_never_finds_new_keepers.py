"""Two substation controllers are added, and take two keepers' seats. `init` writes them into the outstation's profile,
but the running outstation goes by the list that it started with. It can save nothing more: its stop is "unknown", and
its off is refused. One new keeper does the same whenever it leads.

`--without` restarts the outstation.
"""

import time

from rig.grids.capped import capped, one_bus
from rig.modbus import ModbusMaster
from rig.story import WITHOUT, main, needs

POINTS = ('modbus = { listen = "127.0.0.1:5020" }', 'stop = [{ name = "button", modbus = 0 }]')


def story(poletop):
    cluster, a = one_bus(poletop, capped(failsafe_kw=0), "i1")
    needs(lambda: a.computed("inverter/i1") == 100, "control")
    cluster.scada(*POINTS)

    cluster.controllers += ["s4", "s5"]
    cluster.addresses |= {"s4": "127.0.0.1:7420", "s5": "127.0.0.1:7421"}
    cluster.init()
    cluster.start("s4", "s5")
    for line in ("deploy --grid cluster/grid --yes", "keeper replace s1 s4", "keeper replace s2 s5"):
        cluster.must(line)
    seated = lambda: sorted(it["name"] for it in cluster.ask("status")["keepers"])
    needs(lambda: seated() == ["s3", "s4", "s5"], "the seats move", gap=0.3)
    if WITHOUT:
        cluster.stop("scada")
        cluster.scada(*POINTS)
    time.sleep(12)
    exceptions = [ModbusMaster().set_coil(0, it) for it in (True, False)]
    print(cluster.must("status"), cluster.log("scada"), sep="")
    if any(exceptions):
        yield f"a keeper leads, and the master's stop and its off get the exceptions {exceptions}"


main(story)
