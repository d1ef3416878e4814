"""Calm gateways under a lease of a minute are behind a NAT that forgets in 5 s. No link ever fails. A stop waits until each gateway
next happens to send, while its inverter runs on.

Right: the stop is in force within 5 s.
--without: there is no NAT.
"""

import subprocess
from time import sleep

from rig.cluster import PORT
from rig.grids.three_buses import ThreeBuses
from rig.story import WITHOUT, background, main, needs, time_until

PROGRAM = """lease 60 s.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 5) if inverter(I, _).
top(max V) if voltage(_, V).
limit(I, 10) if inverter(I, _), top(V), V < 1.1.
"""
GATEWAYS = ["bus/b0", "bus/b1", "bus/b2"]
IN_FORCE_S = 5
CALM_S = 14


def forget_in_5_s(hosts):
    """A packet reaches these only from where they have lately sent one."""
    inside = "{ " + ", ".join(hosts) + " }"
    mappings = "set open { type ipv4_addr . ipv4_addr; flags dynamic,timeout; timeout 5s; }"
    out = f"ip saddr {inside} udp dport {PORT} update @open {{ ip saddr . ip daddr }}"
    back = f"ip daddr {inside} udp dport {PORT} ip daddr . ip saddr != @open drop"
    chain = f"chain links {{ type filter hook input priority 1; {out}; {back}; }}"
    subprocess.run(["nft", f"table ip mappings {{ {mappings}; {chain}; }}"], check=True)


def story(poletop):
    cluster = ThreeBuses(poletop, PROGRAM, [1.0] * 3)
    if not WITHOUT:
        forget_in_5_s(map(cluster.host, GATEWAYS))
    needs(lambda: all(cluster.record.computed(it) == 10 for it in cluster.inverters), "control")
    sleep(CALM_S)
    background(cluster.run, "stop --reason test")
    took = time_until(lambda: all(cluster.record.held(it) == 0 for it in cluster.inverters), 15) or 15
    if took > IN_FORCE_S:
        yield f"on good links, the stop took at least {took:.1f} s"


main(story)
