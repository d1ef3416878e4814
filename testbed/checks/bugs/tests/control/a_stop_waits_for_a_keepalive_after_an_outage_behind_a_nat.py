"""Calm gateways under a lease of a minute are behind a NAT that forgets in 30 s. Their links are down for 12 s, and the mappings end.
The links are then good again, but a stop waits until each gateway next happens to send, while its inverter runs on.

With --without there is no NAT.
"""

import subprocess
from time import sleep

from rig.cluster import PORT
from rig.grids.three_buses import ThreeBuses
from rig.links import heal
from rig.story import WITHOUT, background, main, needs, size, time_until

PROGRAM = """lease 60 s.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 5) if inverter(I, _).
top(max V) if voltage(_, V).
limit(I, 10) if inverter(I, _), top(V), V < 1.1.
"""
GATEWAYS = ["bus/b0", "bus/b1", "bus/b2"]
IN_FORCE_S = 5
# The outage covers the first keepalives.
CALM_S, OUTAGE_S = 22, 12


def forget_in_30_s(hosts):
    """A packet reaches these only from where they have lately sent one."""
    inside = "{ " + ", ".join(hosts) + " }"
    mappings = "set open { type ipv4_addr . ipv4_addr; flags dynamic,timeout; timeout 30s; }"
    out = f"ip saddr {inside} udp dport {PORT} update @open {{ ip saddr . ip daddr }}"
    back = f"ip daddr {inside} udp dport {PORT} ip daddr . ip saddr != @open drop"
    chain = f"chain links {{ type filter hook input priority 1; {out}; {back}; }}"
    subprocess.run(["nft", f"table ip mappings {{ {mappings}; {chain}; }}"], check=True)


def story(poletop):
    cluster = ThreeBuses(poletop, PROGRAM, [1.0] * 3)
    if not WITHOUT:
        forget_in_30_s(map(cluster.host, GATEWAYS))
    needs(lambda: all(cluster.record.computed(it) == 10 for it in cluster.inverters), "control")
    sleep(CALM_S)
    cluster.isolate(GATEWAYS)
    sleep(OUTAGE_S)
    heal()
    sleep(1)
    background(cluster.run, "stop --reason test")
    took = time_until(lambda: all(cluster.record.held(it) == 0 for it in cluster.inverters), 40) or 40
    size(took)
    if took > IN_FORCE_S:
        yield f"on good links, the stop took {took:.1f} s"


main(story)
