"""An operator means to raise one inverter's cap, and types far too many digits, so that a total overflows. The row holds nothing, but it counts as
holding its inverter further. So it is saved, `main` is halted, and every inverter of the grid goes to its fail-safe.

Right, by docs/teams.md: `main` is halted only for a put that holds some device. This one is refused.
--without: the cap is raised to 9.
"""

from common import Grid, program
from rig.story import WITHOUT, main, until

MAIN = """fact cap(inverter; kw: number) at inverter.
failsafe limit(I, 2) if inverter(I, _, _).
limit(I, R) if inverter(I, _, R).
limit(I, Kw) if cap(I, Kw).
watts(sum W) if cap(_, Kw), W = Kw * 1000.
limit(I, 8) if cap(I, _), watts(W), W > 1000000.
"""


def story(poletop):
    cluster = Grid(poletop, links="direct")
    cluster.deployed("main", program("", MAIN))
    cluster.must("put cap inverter=i0 kw=5")
    cluster.await_limits(5, 10, 10)
    done = cluster.show(f"put cap inverter=i0 kw={9 if WITHOUT else 9_999_999_999}")
    if done.returncode == 0 and "is halted" in done.said and until(lambda: cluster.limits() == [2, 2, 2], 10):
        yield "the slip is saved, and the whole grid is at its fail-safes"


main(story)
