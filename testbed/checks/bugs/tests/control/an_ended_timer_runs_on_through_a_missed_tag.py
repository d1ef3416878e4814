"""An inverter may run once it has been untagged, at a good voltage, for 8 s. A tag is put, and deleted 1.1 s later, while one gateway's link is down
for 1.5 s. The others stop for 8 s. That gateway is told that it missed a change of the atom, but its inverters run on.

--without: no link is down.
"""

from time import sleep

from rig.grids.three_buses import ThreeBuses
from rig.links import heal
from rig.story import WITHOUT, main, needs

PROGRAM = """fact tag(; x: number) everywhere.
output limit(inverter; kw: number) at inverter take max.
failsafe limit(I, 0) if inverter(I, _).
good(I) if inverter(I, B), voltage(B, V), V < 1.05, not tag(_).
limit(I, 0) if inverter(I, _).
limit(I, 5) if good(I) for 8 s.
"""


def story(poletop):
    cluster = ThreeBuses(poletop, PROGRAM, [1.0] * 3, inverters=6)
    needs(lambda: all(cluster.record.computed(it) == 5 for it in cluster.inverters), "control")
    sleep(2)
    if not WITHOUT:
        cluster.isolate(["bus/b2"])
    cluster.must("put tag x=1")
    sleep(1.1)
    cluster.must("delete tag")
    sleep(0.4)
    heal()
    sleep(6)
    for device in cluster.inverters:
        if cluster.record.computed(device) == 5:
            yield f"6.4 s after the delete, {device} has 5 kW by rule"


main(story)
