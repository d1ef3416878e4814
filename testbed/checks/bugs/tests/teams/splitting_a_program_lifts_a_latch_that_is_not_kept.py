"""A latch of `main` that is not `kept` has tripped, and holds i0 at 0. The same rules are deployed under a name, as docs/teams.md says to split
a program, and `main` is removed. The latch is not handed over, so i0 goes to 10 kW, though nobody has reset it and nothing has restarted.

Right: i0 stays at 0, or the removal is refused while something has tripped.
--without: the latch is `kept`, and the removal is refused.
"""

from time import sleep

from common import Grid, program
from rig.story import WITHOUT, main, until

RULES = f"""input voltage(bus; pu: number) at bus.
state tripped(inverter; on: 0..1 starts 0) at inverter{" kept" * WITHOUT}.
failsafe limit(I, 2) if inverter(I, _, _).
next tripped(I, 1) if inverter(I, B, _), voltage(B, V), V > 1.1.
limit(I, R) if inverter(I, _, R).
limit(I, 0) if tripped(I, 1).
"""


def story(poletop):
    cluster = Grid(poletop, links="direct")
    cluster.deployed("main", program("", RULES))
    cluster.await_limits(10, 10, 10)
    cluster.volts(0, 1.15)
    cluster.await_limits(0, 10, 10)
    cluster.volts(0, 1.0)
    sleep(1)
    cluster.deployed("guard", program("program guard.", RULES))
    sleep(3)
    cluster.show("remove main --yes")
    if until(lambda: cluster.limits()[0] == 10, 6):
        yield f"nobody has reset i0's latch, and it has {cluster.limits()[0]} kW"


main(story)
