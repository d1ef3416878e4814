"""A crew's cap holds an inverter at 3 kW, and a rule that derates the whole grid to 2.5 kW for a while. One deploy ends the derating, and
changes the cap's rule so that it no longer holds. That is saved with no `--shelve`, and the capped inverter gets full power.

Right: it is refused, since the row would no longer hold its inverter (Q95).
--without: the derating is ended by a deploy of its own.
"""

from common import Grid, program
from rig.story import WITHOUT, main, until

RULES = """fact cap(inverter; kw: number) at inverter.
failsafe limit(I, 2) if inverter(I, _, _).
limit(I, R) if inverter(I, _, R).
"""
CAP = "limit(I, Kw) if cap(I, Kw).\n"


def story(poletop):
    cluster = Grid(poletop, links="direct")
    cluster.deployed("main", program("", RULES + CAP))
    cluster.must("put cap inverter=i0 kw=3")
    cluster.deployed("main", program("", RULES + CAP + "limit(I, 2.5) if inverter(I, _, _).\n"))
    cluster.await_limits(2.5, 2.5, 2.5)
    if WITHOUT:
        cluster.deployed("main", program("", RULES + CAP))
    done = cluster.add_program("main", program("", RULES + "limit(I, Kw * 1000) if cap(I, Kw).\n"))
    if done.returncode == 0 and until(lambda: cluster.limits()[0] == 10, 10):
        return "the deploy needed no --shelve, and an inverter that is capped at 3 kW has 10"


main(story)
