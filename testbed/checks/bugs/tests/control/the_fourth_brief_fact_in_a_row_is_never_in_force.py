"""A script trips the latches of six inverters in turn, each with a put and at once a delete of its own row. All twelve are saved,
but the later latches never trip.

--without: it waits 2 s between inverters.
"""

from time import sleep

from rig.grids.three_buses import ThreeBuses
from rig.story import WITHOUT, main, needs, now

PROGRAM = """fact press(inverter) at inverter.
state trip(inverter; x: 0..1 starts 0) at inverter.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
top(max V) if voltage(_, V).
next trip(I, 1) if press(I).
limit(I, 5) if inverter(I, _), top(V), V < 2.
limit(I, 0) if trip(I, 1).
"""


def story(poletop):
    cluster = ThreeBuses(poletop, PROGRAM, [1.0] * 3, inverters=6)
    needs(lambda: all(cluster.record.computed(it) == 5 for it in cluster.inverters), "control")
    sleep(3)
    since = now()
    for n in range(6):
        cluster.must(f"put press inverter=i{n}")
        cluster.must(f"delete press inverter=i{n}")
        sleep(2 * WITHOUT)
    print(f"the saves took {now() - since:.1f} s")
    sleep(8)
    for device in cluster.inverters:
        if cluster.record.computed(device) != 0:
            yield f"{device} was written {cluster.writes(device, since)}"


main(story)
