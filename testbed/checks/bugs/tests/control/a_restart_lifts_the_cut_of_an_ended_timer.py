"""A timer has ended, and cuts an inverter. Its gateway restarts, and the inverter gets full power by rule until the timer has ended again.
A switch with one value before the end and another after is given both again. An `afresh` timer beside them should start again, and
a trip that shares an output with a long timer should not wait for that.

--without: no restart.
"""

from time import sleep

from rig.grids.three_buses import ThreeBuses
from rig.story import WITHOUT, main, needs, now, until

PROGRAM = """output limit(inverter; kw: number) at inverter take min.
output reactive(inverter; kvar: number) at inverter take max.
output close(inverter; on: number) at inverter hold.
output trip(inverter; on: number) at inverter hold.
failsafe limit(I, 1) if inverter(I, _).
failsafe reactive(I, 0) if inverter(I, _).
hot(I) if inverter(I, B), voltage(B, V), V > 1.1.
long(I) if hot(I) for 7 s.
limit(I, 5) if inverter(I, _).
limit(I, 0) if hot(I) for 8 s.
reactive(I, 1) if inverter(I, _).
reactive(I, 2) if hot(I) for 8 s afresh.
close(I, 1) if inverter(I, _), not long(I).
close(I, 0) if long(I).
trip(I, 1) if hot(I) for 1 h.
trip(I, 1) if inverter(I, B), voltage(B, V), V > 1.3.
"""
DEVICE = "inverter/i0"


def story(poletop: str):
    cluster = ThreeBuses(poletop, PROGRAM, [1.0] * 3)
    record = cluster.record
    needs(lambda: record.computed(DEVICE) == 5, "control")
    cluster.pu[0] = 1.2
    needs(lambda: (record.computed(DEVICE), record.computed(DEVICE, "reactive")) == (0, 2), "the timers' ends")
    since = now()
    if not WITHOUT:
        cluster.kill("bus/b0")
        cluster.start("bus/b0")
        if not until(lambda: record.computed(DEVICE, "reactive") == 1, 7):
            yield f"the `afresh` timer did not start again: {cluster.writes(DEVICE, since, 'reactive')}"
    cluster.pu[0] = 1.4
    if not until(lambda: record.value(DEVICE, "trip") == 1, 5):
        yield "the trip was held up"
    needs(lambda: record.computed(DEVICE) == 0, "the timer's second end")
    sleep(1)
    if lifts := [it for it in cluster.writes(DEVICE, since) if it[0] == 5]:
        yield f"the cut was lifted: {lifts}"
    if again := [it for it in record.of(DEVICE, "close") if it["at"] > since and (it["new"] or it["value"] == 1)]:
        yield f"the switch was operated again: {again}"


main(story)
