"""A gateway can send but not receive, and a deploy needs a reading that it does not send. The others rightly fail safe.
`why` of a healthy inverter then says "WRONG ... Please report this" and exits with 1, though its next line gives the true reason.

With --without the gateway can hear.
"""

from time import sleep

from rig.grids.three_buses import TOLERANT_TABLES, ThreeBuses
from rig.story import WITHOUT, main, needs, size

PROGRAM = """output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
total(sum V) if voltage(_, V).
limit(I, 10 - T) if inverter(I, _), total(T).
"""
WITH_HEAT = "input heat(bus; c: number) at bus optional.\ntotal(sum C) if heat(_, C).\n"


def story(poletop):
    cluster = ThreeBuses(poletop, PROGRAM, [1.0] * 3, TOLERANT_TABLES)
    needs(lambda: cluster.record.computed("inverter/i2") == 7, "control")
    if not WITHOUT:
        cluster.cut(cluster.controllers, ["bus/b0"], both_ways=False)
    sleep(3)
    cluster.deploy(TOLERANT_TABLES + PROGRAM + WITH_HEAT, "")
    sleep(8)
    if "WRONG" in cluster.show("why i2").said:
        size(1)
        yield "`why` calls a right fail-safe wrong"


main(story)
