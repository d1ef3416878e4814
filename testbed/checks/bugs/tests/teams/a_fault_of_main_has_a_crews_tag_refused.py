"""`main` shares a budget among its untagged inverters. When a crew tags the last of those, that static rule divides by 0. `main` is never
halted, so the crew's `put` is refused, and the inverter runs on.

Right: the tag is saved, and holds i0 at 0.
--without: the rule has a guard.
"""

from common import Grid, program
from rig.story import WITHOUT, main, until

MAIN = f"""fact tag(inverter) at inverter.
failsafe limit(I, 2) if inverter(I, _, _).
free(sum 0) if inverter(_, _, _).
free(sum 1) if inverter(I, _, _), not tag(I).
limit(I, 10 / N) if inverter(I, _, _), free(N){", N > 0" * WITHOUT}.
limit(I, 0) if tag(I).
"""


def story(poletop):
    cluster = Grid(poletop, links="direct", feeders=(1,))
    cluster.deployed("main", program("", MAIN))
    cluster.await_limits(10)
    done = cluster.show("put tag inverter=i0 --timeout 60s")
    if not until(lambda: cluster.limits() == [0], 5):
        yield f"the crew's tag exits with {done.returncode}, and i0 has {cluster.limits()[0]} kW: {' '.join(done.said.splitlines()[:2])}"


main(story)
