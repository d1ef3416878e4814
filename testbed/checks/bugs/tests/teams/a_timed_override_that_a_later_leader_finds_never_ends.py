"""An inverter has an `--at-least` for 20 s. In a blackout the keepers are lost, and a backup from before it is restored. The leader restarts, and
then the field comes back. The new leader finds the override there, but has been sent no change, and so gives it no end. `overrides` shows none.

Right, by docs/overrides.md: the keepers lift it after that long. Every calendar here is right.
--without: the leader does not restart.
"""

from common import Grid, program
from rig.story import WITHOUT, main, needs, now, until

MAIN = """failsafe limit(I, 2) if inverter(I, _, _).
limit(I, 5) if inverter(I, _, _).
"""


def story(poletop):
    cluster = Grid(poletop, links="direct")
    cluster.deployed("main", program("", MAIN))
    cluster.must("backup night.backup")
    cluster.must("override test limit --at-least 9 --on inverter/i2 --for 20s --reason test")
    ends, field = now() + 20, ["p1", "p2", *cluster.gateways]
    cluster.await_limits(5, 5, 9)
    cluster.kill(*field)
    cluster.lose_every_keeper()
    cluster.must("restore night.backup --yes")
    if not WITHOUT:
        leader = cluster.leader()
        cluster.kill(leader)
        cluster.start(leader)
        cluster.await_leader()
    cluster.start(*field)
    needs(lambda: cluster.limits()[:2] == [5, 5], "control", 40)
    if not until(lambda: cluster.limits()[2] == 5, max(0, ends - now()) + 15):
        yield f"{now() - ends:.0f} s after its end, i2 has {cluster.limits()[2]} kW: {cluster.must('overrides')}"


main(story)
