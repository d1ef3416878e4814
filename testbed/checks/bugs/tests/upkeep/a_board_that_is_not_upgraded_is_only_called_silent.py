"""All but one pole and one gateway are upgraded from 1dd232bf. `status` showed that pole as it would a dead one, and the logs
spoke of a possible forgery.
"""

from rig.grids.three_buses import ThreeBuses
from rig.story import earlier_build, main, until

PROGRAM = """output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
limit(I, 5) if inverter(I, B), voltage(B, _).
"""


def story(poletop):
    cluster = ThreeBuses(earlier_build(), PROGRAM, [1.0] * 3)
    upgraded = ("s0", "s1", "s2", "p0", "bus/b0", "bus/b2")
    cluster.stop(*upgraded)
    cluster.poletop, cluster.edge = poletop, f"{poletop}-edge"
    cluster.start(*upgraded)
    cluster.await_leader()

    if not until(lambda: cluster.ask("status")["to_upgrade"] == ["p1"], 20):
        yield f"status does not name p1: {cluster.must('status')}"
    for words in ("bus/b1 speaks poletop/8 or earlier", "speaks another protocol, and this build speaks"):
        if not until(lambda words=words: any(words in cluster.log(it) for it in upgraded), 20):
            yield f"no log says `{words}`"
    print(cluster.must("status"), cluster.must("sites --troubled"), cluster.log("p0")[-1500:])

    cluster.stop("p1")
    cluster.start("p1")
    if not until(lambda: not cluster.ask("status")["to_upgrade"], 20):
        yield "status still names p1 after its upgrade"


main(story)
