"""Two desks share a limited key, and each gives the stop. The later replaces the earlier, and every inverter is at 0. But the first desk, if it is still waiting
or repeats its command by its `--id`, is told "NO DEVICE HAS CONFIRMED IT: that override is not in force", and exits with 4.

Right: a stop that was replaced is judged by the one that took its place.
--without: the key has no limits.
"""

from common import Grid, program
from rig.story import WITHOUT, main

MAIN = """fact tag(inverter) at inverter.
failsafe limit(I, 2) if inverter(I, _, _).
limit(I, R) if inverter(I, _, R).
limit(I, 0) if tag(I).
"""


def story(poletop):
    cluster, key = Grid(poletop, "--operator crew=operate,fact:tag"), "operate" if WITHOUT else "crew"
    cluster.deployed("main", program("", MAIN))
    cluster.await_limits(10, 10, 10)
    first = "stop --id fire --reason fire --timeout 8s"
    cluster.must(first, key)
    cluster.must("stop --reason flood", key)
    cluster.await_limits(0, 0, 0)
    done = cluster.show(first, key)
    if done.returncode:
        yield f"the limits are {cluster.limits()}, and the first stop exits with {done.returncode}: {done.said.splitlines()[-1]}"


main(story)
