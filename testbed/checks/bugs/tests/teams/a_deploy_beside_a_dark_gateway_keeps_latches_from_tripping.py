"""Under `lease 3 min`, one gateway of a feeder is out of reach. Its `optional` voltage was normal. A deploy moves a threshold from 1.05 to 1.06. Later bus b0,
whose gateway is in good health, has an over-voltage, which is to trip a latch and open a switch at each inverter of the feeder.

Right: a lease delays no "reaction to a reading that crosses a threshold" (docs/time.md). The rules trip with the dark gateway's reading, and without it.
Wrong: the new plan has no frame of the dark gateway, so each of its answers lacks the living, and on those no state jumps and no command is given.
i0 keeps full power by rule through its own over-voltage. A change of the grid model does the same, and so does a restart of every controller.

--without: nothing is deployed.
"""

from time import sleep

from common import Grid, program
from rig.story import WITHOUT, main, now, until

RULES = """input voltage(bus; pu: number) at bus optional.
state trip(inverter; x: 0..1 starts 0) at inverter kept.
output close(inverter; on: 0..1) at inverter hold.
failsafe limit(I, 2) if inverter(I, _, _).
high(F) if voltage(B, V), bus(B, F, _), V > 1.05.
hot(I) if inverter(I, B, _), bus(B, F, _), high(F).
next trip(I, 1) if hot(I).
close(I, 0) if hot(I).
limit(I, R) if inverter(I, _, R).
limit(I, 0) if trip(I, 1).
"""


def story(poletop):
    cluster = Grid(poletop, feeders=(1, 1, 1))
    cluster.deployed("main", program("lease 3 min.", RULES))
    cluster.await_limits(10, 10, 10)
    sleep(3)
    cluster.isolate(["bus/b1"])
    sleep(2)
    if not WITHOUT:
        cluster.deployed("main", program("lease 3 min.", RULES.replace("1.05", "1.06")))
    sleep(6)
    began = now()
    cluster.volts(0, 1.1)
    has_tripped = until(lambda: cluster.limits()[0] == 0 == cluster.record.value("inverter/i0", "close"), 15)
    state, commands = cluster.record.state("inverter/i0"), cluster.trail(0, began, "close")
    print(outcome := f"after {now() - began:.1f} s at 1.1 pu, i0 has {state}, and its switch has had the commands {commands}")
    return not has_tripped and outcome


main(story)
