"""b0 can send but not receive, and an unrelated fact is put. Healthy b2 then reads 1.2 pu. The required latches of the healthy
gateways never trip, and their inverters keep full power by `rule`.

--without: b0 can neither send nor receive.
"""

from time import sleep

from rig.grids.three_buses import TOLERANT_TABLES, ThreeBuses
from rig.story import WITHOUT, main, needs

PROGRAM = """fact tag(inverter) at inverter.
state trip(inverter; x: 0..1 starts 0) at inverter.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
next trip(I, 1) if inverter(I, _), voltage(_, V), V > 1.1.
limit(I, 5 - 5 * X) if trip(I, X).
limit(I, 3) if tag(I).
"""


def story(poletop):
    cluster = ThreeBuses(poletop, PROGRAM, [1.0] * 3, TOLERANT_TABLES)
    record = cluster.record
    needs(lambda: record.computed("inverter/i0") == 5, "control")
    sleep(2)
    cluster.cut(cluster.controllers, ["bus/b0"], both_ways=WITHOUT)
    sleep(5)
    cluster.must("put tag inverter=i1")
    sleep(10)
    before, cluster.pu[2] = len(record.of("inverter/i2")), 1.2
    sleep(20)
    if record.computed("inverter/i2") == 5:
        for line in ("watch trip.command --once", "watch trip --once", "status"):
            cluster.show(line)
        yield f"after 20 s at 1.2 pu and {len(record.of('inverter/i2')) - before} writes, i2 has 5 kW by rule"


main(story)
