"""`market` holds i1 at 3 kW. Its fail-safe for i1 divides by the number of enrolled inverters that have no tag. A crew tags i0, the only one.
`market` is halted, and that fail-safe is lost and not kept at its last value. So a tag on i0 gives i1 the 10 kW of `main`.

Right: a halted program claims no more than its fail-safes, so i1 has no more than it had.
--without: the division is in a rule, and not in the fail-safe.
"""

from common import Grid, program
from rig.story import WITHOUT, main, until

MAIN = """fact tag(inverter) at inverter.
failsafe limit(I, 2) if inverter(I, _, _).
limit(I, R) if inverter(I, _, R).
limit(I, 0) if tag(I).
"""
MARKET = f"""fact tag(inverter) at inverter.
free(sum 0) if inverter(_, _, _).
free(sum 1) if inverter("i0", _, _), not tag("i0").
failsafe limit("i1", {"1" if WITHOUT else "1 / N"}) if inverter("i1", _, _), free({"_" if WITHOUT else "N"}).
limit("i1", {"3 / N" if WITHOUT else "3"}) if inverter("i1", _, _), free({"N" if WITHOUT else "_"}).
"""


def story(poletop):
    cluster = Grid(poletop, links="direct", feeders=(1, 1))
    cluster.deployed("main", program("", MAIN))
    cluster.deployed("market", program("program market abstains.", MARKET))
    cluster.await_limits(10, 3)
    cluster.show("put tag inverter=i0 --timeout 60s")
    if until(lambda: cluster.limits()[1] > 3, 6):
        yield f"a tag on i0 has raised i1 from 3 kW to {cluster.limits()[1]}"


main(story)
