"""`market` and `safety` share an output, whose fail-safe in `market` a tag would widen. Under a stop, a crew tags an inverter. The keepers blame
`safety` first, for its name, and have all its rules overlook the tag. Nothing is then held by it, so it is refused, and the inverter starts at the lift.

Right: only `market` is halted. The tag is saved, and i0 stays at 0 after the lift.
--without: `safety` is named `crews`, and so is blamed last.
"""

from time import sleep

from common import Grid, program
from rig.story import WITHOUT, main

SHARED = """fact tag(inverter) at inverter.
output bid(inverter; kw: number) at inverter take min.
bid(I, 5) if inverter(I, _, _).
"""
SAFETY = f"""{SHARED}failsafe bid(I, 9) if inverter(I, _, _).
failsafe limit(I, 2) if inverter(I, _, _).
limit(I, R) if inverter(I, _, R).
limit(I, 0) if tag(I).
"""
MARKET = f"""{SHARED}free(sum 1) if inverter(I, _, _), not tag(I).
failsafe bid(I, 6 / N) if inverter(I, _, _), free(N).
"""


def story(poletop):
    cluster = Grid(poletop, links="direct")
    cluster.deployed("safety", program(f"program {'crews' if WITHOUT else 'safety'}.", SAFETY))
    cluster.deployed("market", program("program market.", MARKET, ""))
    cluster.await_limits(10, 10, 10)
    cluster.must("stop")
    cluster.await_limits(0, 0, 0)
    done = cluster.show("put tag inverter=i0")
    cluster.must("lift stop")
    sleep(2)
    if cluster.limits()[0] != 0:
        yield f"the tag exits with {done.returncode}, and after the lift the limits are {cluster.limits()}"


main(story)
