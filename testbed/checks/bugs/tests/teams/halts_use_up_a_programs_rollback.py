"""`market` is deployed twice: the first text allows 4 kW, and the second 9. Each time that a crew tags its inverter the second faults, and the keepers halt it
and later resume it. Those count among its 32 kept deploys. After 17 such tags the team's rollback is refused.

Right: only what operators deploy uses up a program's rollback.
--without: the crew tags three times.
"""

from common import Grid, program
from rig.story import WITHOUT, main, until

MAIN = """fact tag(inverter) at inverter.
failsafe limit(I, 2) if inverter(I, _, _).
limit(I, R) if inverter(I, _, R).
limit(I, 0) if tag(I).
"""
MARKET = """fact tag(inverter) at inverter.
fact enrolled(inverter) at inverter.
failsafe limit(I, 1) if enrolled(I).
free(sum 0) if inverter(_, _, _).
free(sum 1) if enrolled(I), not tag(I).
"""


def story(poletop):
    cluster = Grid(poletop)
    cluster.deployed("main", program("", MAIN))
    cluster.deployed("market", program("program market.", MARKET + "limit(I, 4) if enrolled(I), not tag(I)."))
    cluster.must("put enrolled inverter=i0")
    cluster.deployed("market", program("program market.", MARKET + "limit(I, 9 / N) if enrolled(I), free(N)."), "--yes")
    cluster.await_limits(9, 10, 10)
    for _ in range(3 if WITHOUT else 17):
        if cluster.run("put tag inverter=i0 --no-wait").returncode == 0:
            cluster.must("delete tag inverter=i0 --no-wait")
            until(lambda: "is halted" not in cluster.run("status").said, 5)
    done = cluster.show("rollback --program market --yes")
    if not until(lambda: cluster.limits()[0] == 4, 5):
        yield f"the rollback exits with {done.returncode}, and i0 has {cluster.limits()[0]} kW: {' '.join(done.said.splitlines()[:2])}"


main(story)
