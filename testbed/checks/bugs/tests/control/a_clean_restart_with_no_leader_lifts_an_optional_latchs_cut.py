"""With no leader, b0's `optional kept` latch trips, and holds every inverter at 0. b0 is then restarted cleanly. It waits so long
for the keepers to copy its row that it is given up, and the others have full power.

--without: b0 is killed, and so waits for nothing.
"""

from time import sleep

from rig.grids.latches import Latches
from rig.story import WITHOUT, main, now

PROGRAM = """state trip(inverter; x: 0..1 starts 0) at inverter optional kept.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
next trip(I, 1) if inverter(I, B), voltage(B, V), V > 1.1.
tripped(1) if trip(_, 1).
limit(I, 5) if inverter(I, _).
limit(I, 0) if inverter(I, _), tripped(1).
"""


def story(poletop):
    cluster = Latches(poletop, PROGRAM)
    cluster.kill("s0", "s1")
    sleep(3)
    cluster.drive(1.2, 0)
    since = now()
    (cluster.kill if WITHOUT else cluster.stop)("bus/b0")
    cluster.start("bus/b0")
    sleep(8)
    writes = [(round(it["at"] - since, 1), it["value"]) for it in cluster.record.of("inverter/i2") if it["at"] > since]
    print(writes)
    if any(value == 5 for _, value in writes):
        yield "i2 had 5 kW by rule"


main(story)
