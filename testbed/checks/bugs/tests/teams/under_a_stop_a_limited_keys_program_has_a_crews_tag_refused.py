"""`market`, deployed by a limited key, has an output of its own, whose fail-safe is a total shared by the untagged inverters. The control room gives the stop,
and a crew tags an inverter, so that it stays off after the lift. The tag would widen a bound that the stop holds, so it is refused, with the advice to lift the stop first.

Right: one program blocks no other's fact. The tag is saved, and i0 stays at 0 after the lift.
--without: the total is shared by all inverters.
"""

from time import sleep

from common import Grid, program
from rig.story import WITHOUT, main

MAIN = """fact tag(inverter) at inverter.
failsafe limit(I, 2) if inverter(I, _, _).
limit(I, R) if inverter(I, _, R).
limit(I, 0) if tag(I).
"""
MARKET = f"""fact tag(inverter) at inverter.
output bid(inverter; kw: number) at inverter.
free(sum 1) if inverter(I, _, _){"" if WITHOUT else ", not tag(I)"}.
failsafe bid(I, 6 / N) if inverter(I, _, _), free(N).
bid(I, 5) if inverter(I, _, _), not tag(I).
"""


def story(poletop):
    cluster = Grid(poletop, "--operator vpp=administer,program:market")
    cluster.deployed("main", program("", MAIN))
    cluster.deployed("market", program("program market.", MARKET, ""), role="vpp")
    cluster.await_limits(10, 10, 10)
    cluster.must("stop")
    cluster.await_limits(0, 0, 0)
    done = cluster.show("put tag inverter=i0")
    cluster.must("lift stop")
    sleep(2)
    if cluster.limits()[0] != 0:
        yield f"the tag exits with {done.returncode}, and after the lift the limits are {cluster.limits()}: {' '.join(done.said.splitlines()[:2])}"


main(story)
