"""Under `lease 60 s`, a feeder is cut to 0 once any of its `optional` voltages has been high `for 4 s`. The gateway of b1, whose voltage is normal, dies.
8 s later b0 goes high. The healthy inverters go only to their fail-safe of 5 kW, then back up to 7 kW by rule, and are cut half a minute late.

Right: the cut comes within 2 s of the timer's end. No voltage of b1 could prevent it.
--without: b1's gateway lives.
"""

from time import sleep

from common import Grid, program
from rig.story import WITHOUT, main, now, until

RULES = """input voltage(bus; pu: number) at bus optional.
failsafe limit(I, 5) if inverter(I, _, _).
hot(F) if voltage(B, V), bus(B, F, _), V > 1.1.
limit(I, R) if inverter(I, _, R).
limit(I, 7) if inverter(I, B, _), bus(B, F, _), hot(F).
limit(I, 0) if inverter(I, B, _), bus(B, F, _), hot(F) for 4 s.
"""


def story(poletop):
    cluster = Grid(poletop, links="direct", feeders=(1, 1, 1))
    cluster.start("feeder/f1")
    cluster.deployed("main", program("lease 60 s.", RULES))
    cluster.await_limits(10, 10, 10)
    sleep(3)
    if not WITHOUT:
        cluster.kill("bus/b1")
    sleep(8)
    began = now()
    cluster.volts(0, 1.15)
    until(lambda: cluster.limits()[2] == 0, 15)
    print(took := now() - began, trail := cluster.trail(2, began))
    return took > 6 and f"the cut of `for 4 s` took at least {took:.1f} s, and i2 was written {trail}"


main(story)
