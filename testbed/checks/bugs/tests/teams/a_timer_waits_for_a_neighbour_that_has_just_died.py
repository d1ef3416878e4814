"""A feeder is cut once any of its `optional` voltages has been high `for 4 s`. b0 goes high. Just before the timer's end, the gateway of b1,
whose voltage is normal, dies. The cut waits until that gateway has been given up.

Right: the cut comes within a second of the timer's end.
--without: b1's gateway lives.
"""

from time import sleep

from common import Grid, program
from rig.story import WITHOUT, main, now, until

RULES = """input voltage(bus; pu: number) at bus optional.
failsafe limit(I, 5) if inverter(I, _, _).
hot(F) if voltage(B, V), bus(B, F, _), V > 1.1.
limit(I, R) if inverter(I, _, R).
limit(I, 0) if inverter(I, B, _), bus(B, F, _), hot(F) for 4 s.
"""


def story(poletop):
    cluster = Grid(poletop, links="direct", feeders=(1, 1))
    cluster.start("feeder/f1")
    cluster.deployed("main", program("lease 60 s.", RULES))
    cluster.await_limits(10, 10)
    sleep(3)
    began = now()
    cluster.volts(0, 1.15)
    sleep(3.9)
    if not WITHOUT:
        cluster.kill("bus/b1")
    until(lambda: cluster.limits()[0] == 0, 15)
    print(took := now() - began, cluster.trail(0, began))
    return took > 5 and f"the cut of `for 4 s` took at least {took:.1f} s"


main(story)
