"""A feeder is over its voltage throughout, and its timer holds every inverter at 0. The timer's gateway then can send but not receive.
It reset its timer and went on reporting it, so every inverter got full power.

--without: it can neither send nor receive.
"""

from time import sleep

from rig.grids.three_buses import ThreeBuses
from rig.story import WITHOUT, main, needs, now, write

PROGRAM = """table feeder(id; controller) at controller.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
hot(F) if feeder(F, _), voltage(_, V), V > 1.1.
limit(I, 5) if inverter(I, _).
limit(I, 0) if inverter(I, _), hot(F) for 2 s.
"""


def story(poletop):
    write("grid/feeder.csv", "id,controller", "f,p0")
    cluster = ThreeBuses(poletop, PROGRAM, [1.2] * 3)
    cluster.start("feeder/f")
    needs(lambda: cluster.record.computed("inverter/i2") == 0, "the timer's end")
    since = now()
    cluster.cut(cluster.controllers, ["feeder/f"], both_ways=WITHOUT)
    sleep(12)
    values = [it["value"] for it in cluster.record.of("inverter/i2", "limit") if it["at"] > since]
    if 5 in values:
        yield f"at 1.2 pu, i2 was written {values}"


main(story)
