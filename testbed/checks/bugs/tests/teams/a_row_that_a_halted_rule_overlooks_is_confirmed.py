"""`safety` holds each derated inverter at a share of its rating. A row with a divisor of 0 halts it, since `market` reads that fact too, and
the rule overlooks the row. `put --wait` exits with 0, though the inverter only has its fail-safe.

Right: it exits with 4, and says that the program is halted.
--without: the row is sound, and is confirmed.
"""

from common import Grid, program
from rig.story import WITHOUT, main

DERATE = "fact derate(inverter; by: number) at inverter.\nfailsafe limit(I, 2) if inverter(I, _, _).\n"
SAFETY = DERATE + "limit(I, R) if inverter(I, _, R).\nlimit(I, R / By) if derate(I, By), inverter(I, _, R).\n"
MARKET = DERATE + "limit(I, 9) if derate(I, _).\n"


def story(poletop):
    cluster = Grid(poletop, links="direct")
    cluster.deployed("safety", program("program safety.", SAFETY))
    cluster.deployed("market", program("program market abstains.", MARKET))
    cluster.await_limits(10, 10, 10)
    done = cluster.show(f"put derate inverter=i0 by={10 * WITHOUT} --wait 5s")
    if done.returncode != (0 if WITHOUT else 4):
        yield f"`put --wait` exits with {done.returncode}, and the limits are {cluster.limits()}"


main(story)
