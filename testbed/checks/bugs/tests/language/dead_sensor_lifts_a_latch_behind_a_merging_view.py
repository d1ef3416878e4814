"""A bus's latch holds its inverter at 1 kW, through a view that takes the least of the latch's value and a droop's. The droop's sensor dies,
and the inverter is raised to its fail-safe of 5 kW. The inverter's own latch would hold through such a view.

With --without both are rules of the output itself.
"""

from time import sleep

from rig.grids.three_buses import ThreeBuses
from rig.story import WITHOUT, main, needs, now

HEAD = """state trip(bus; x: 0..1 starts 0) at bus kept.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 5) if inverter(I, _).
next trip(B, 1) if voltage(B, V), V > 1.1.
"""
MERGED = """allowed(I, min 1) if inverter(I, B), trip(B, 1).
allowed(I, min 10 / V) if inverter(I, B), voltage(B, V).
limit(I, Kw) if allowed(I, Kw).
"""
DIRECT = """limit(I, 1) if inverter(I, B), trip(B, 1).
limit(I, 10 / V) if inverter(I, B), voltage(B, V).
"""
DEVICE = "inverter/i0"


def story(poletop):
    cluster = ThreeBuses(poletop, HEAD + (DIRECT if WITHOUT else MERGED), [1.2, 1.0, 1.0])
    needs(lambda: cluster.record.computed(DEVICE) == 1, "the trip")
    cluster.pu[0] = 1.0
    sleep(2)
    since = now()
    cluster.pu[0] = 0
    sleep(5)
    if (cluster.record.held(DEVICE) or 0) > 1:
        yield f"the latch is tripped, and it was written {cluster.writes(DEVICE, since)}"


main(story)
