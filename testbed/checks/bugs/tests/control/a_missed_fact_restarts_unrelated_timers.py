"""An overvoltage timer of 12 s is running at each inverter. A fact that only ANOTHER timer reads is put and deleted while one gateway's link
is down for 1.5 s. That gateway's overvoltage timers start again, so its cut comes 9 s late.

--without: no link is down.
"""

from time import sleep

from rig.grids.three_buses import ThreeBuses
from rig.links import heal
from rig.story import WITHOUT, main, needs, now

PROGRAM = """fact off(inverter) at inverter.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
hot(I) if inverter(I, B), voltage(B, V), V > 1.05.
low(I) if inverter(I, B), voltage(B, V), V < 0.9, not off(I).
limit(I, 5) if inverter(I, _).
limit(I, 0) if hot(I) for 12 s.
limit(I, 3) if low(I) for 5 s.
"""


def story(poletop):
    pu = [1.0] * 3
    cluster = ThreeBuses(poletop, PROGRAM, pu, inverters=6)
    needs(lambda: all(cluster.record.computed(it) == 5 for it in cluster.inverters), "control")
    sleep(2)
    pu[:], since = [1.08] * 3, now()
    sleep(7)
    if not WITHOUT:
        cluster.isolate(["bus/b2"])
    cluster.must("put off inverter=i5 --no-wait")
    sleep(1.1)
    cluster.must("delete off inverter=i5 --no-wait")
    sleep(0.3)
    heal()
    sleep(16)
    for device in cluster.inverters[:5]:
        if not any(value == 0 and at < 13.5 for value, _, at in cluster.writes(device, since)):
            yield f"after the voltage rose, {device} was written {cluster.writes(device, since)}"


main(story)
