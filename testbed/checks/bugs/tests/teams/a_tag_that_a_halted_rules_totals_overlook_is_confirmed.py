"""`safety` stops a feeder while it counts a crew there, by a rule that also divides by the count of untagged buses. A tag on a feeder's only
bus halts it, and both counts overlook the tag. `put --wait` says "In force at 1 of 1 device", and that inverter has its fail-safe of 2 kW.

Right: the inverter is stopped, or `--wait` exits with 4 (Q91).
--without: the tag is on a feeder of two buses.
"""

from common import Grid, program
from rig.story import WITHOUT, main

TAG = "fact tag(bus) at bus.\nfailsafe limit(I, 2) if inverter(I, _, _).\n"
SAFETY = f"""{TAG}live(F, sum 0) if bus(_, F, _).
live(F, sum 1) if bus(B, F, _), not tag(B).
crews(F, sum 0) if bus(_, F, _).
crews(F, sum 1) if bus(B, F, _), tag(B).
limit(I, Kw) if inverter(I, B, R), bus(B, F, _), live(F, N), crews(F, C), Kw = max(0, 1 - C) * R / N.
"""
MARKET = TAG + "limit(I, 9) if inverter(I, B, _), tag(B).\n"


def story(poletop):
    cluster, place = Grid(poletop, links="direct"), 0 if WITHOUT else 2
    cluster.deployed("safety", program("program safety.", SAFETY))
    cluster.deployed("market", program("program market abstains.", MARKET))
    cluster.await_limits(5, 5, 10)
    if cluster.show(f"put tag bus=b{place} --wait 5s").returncode == 0 and cluster.limits()[place] > 0:
        yield f"the tag on b{place} is confirmed, and the limits are {cluster.limits()}"


main(story)
