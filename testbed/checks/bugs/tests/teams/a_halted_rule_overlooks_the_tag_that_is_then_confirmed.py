"""`safety` gives each inverter the least of its allowances: 0 if it is tagged, and a share of its feeder's room. A crew tags a feeder's last
inverter, so the share divides by 0, and `safety` is halted. Both rules of that `min` then overlook the tag. `put --wait` says that it is
in force and exits with 0, while the inverter runs at its fail-safe.

Right: the tag holds its inverter at 0, as it did before halted rules overlooked changes.
--without: the tag has a rule of its own.
"""

from common import Grid, program
from rig.story import WITHOUT, main, until

SAFETY = f"""fact tag(inverter) at inverter.
failsafe limit(I, 2) if inverter(I, _, _).
free(F, sum 0) if feeder(F, _).
free(F, sum 1) if inverter(I, B, _), bus(B, F, _), not tag(I).
{"limit(I, 0)" if WITHOUT else "allowed(I, min 0)"} if tag(I).
allowed(I, min Kw) if inverter(I, B, _), bus(B, F, _), free(F, N), Kw = 10 / N.
limit(I, Kw) if allowed(I, Kw), inverter(I, _, _).
"""
MARKET = """fact tag(inverter) at inverter.
fact dispatch(inverter; kw: number) at inverter.
failsafe limit(I, R) if inverter(I, _, R).
limit(I, Kw) if dispatch(I, Kw), not tag(I).
"""


def story(poletop):
    cluster = Grid(poletop, links="direct")
    cluster.deployed("safety", program("program safety.", SAFETY))
    cluster.deployed("market", program("program market abstains.", MARKET))
    cluster.await_limits(5, 5, 10)
    done = cluster.show("put tag inverter=i2 --wait 20s")
    if not until(lambda: cluster.limits()[2] == 0, 4):
        yield f"the tag exits with {done.returncode}, and i2 has {cluster.limits()[2]} kW"


main(story)
