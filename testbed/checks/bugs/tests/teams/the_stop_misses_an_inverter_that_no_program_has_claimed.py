"""The only program is a named one, which claims i0 alone. The stop never reaches i1 and i2, though their gateways are up and in reach, and
it says only that they have "not been reached".

Right: the stop holds every inverter at 0, and its lift takes the limit off those that no program claims.
--without: the program claims all three.
"""

from common import Grid, program
from rig.story import WITHOUT, main, needs, until

FLEX = """fact queue(inverter; kw: number) at inverter.
failsafe limit(I, 4) if queue(I, _).
limit(I, Kw) if queue(I, Kw).
"""


def story(poletop):
    cluster = Grid(poletop)
    cluster.deployed("flex", program("program flex.", FLEX))
    for place in cluster.places if WITHOUT else [0]:
        cluster.must(f"put queue inverter=i{place} kw=6")
    needs(lambda: cluster.limits()[0] == 6, "i0's limit")
    done = cluster.show("stop --reason fire")
    if not until(lambda: cluster.limits() == [0, 0, 0], 6):
        yield f"under the stop, with every gateway in reach, the limits are {cluster.limits()}: {done.said.splitlines()[-1].strip()}"
    cluster.must("lift stop")
    if not until(lambda: cluster.limits() == ([6, 6, 6] if WITHOUT else [6, 10, 10]), 10):
        yield f"after the lift the limits are {cluster.limits()}"


main(story)
