"""An inverter may run once its voltage has been under a ceiling for 8 s. The ceiling is put under every voltage for 1.1 s, while one
gateway's link is down for 1.5 s. The others stop for 8 s. That gateway's inverters run on.

--without: no link is down.
"""

from time import sleep

from rig.grids.three_buses import ThreeBuses
from rig.links import heal
from rig.story import WITHOUT, main, needs

PROGRAM = """fact ceiling(; x: number) everywhere.
output limit(inverter; kw: number) at inverter take max.
failsafe limit(I, 0) if inverter(I, _).
good(I) if inverter(I, B), voltage(B, V), V < Top, ceiling(Top).
limit(I, 0) if inverter(I, _).
limit(I, 5) if good(I) for 8 s.
"""


def story(poletop):
    cluster = ThreeBuses(poletop, PROGRAM, [1.0] * 3, inverters=6)
    cluster.must("put ceiling x=1.05")
    needs(lambda: all(cluster.record.computed(it) == 5 for it in cluster.inverters), "control")
    sleep(2)
    if not WITHOUT:
        cluster.isolate(["bus/b2"])
    cluster.must("put ceiling x=0.5")
    sleep(1.1)
    cluster.must("put ceiling x=1.05")
    sleep(0.4)
    heal()
    sleep(6)
    for device in cluster.inverters:
        if cluster.record.computed(device) == 5:
            yield f"6.4 s after the ceiling was put back, {device} has 5 kW by rule"


main(story)
