"""Under `lease 3 min`, a latch trips while its feeder's `optional` powers sum to over 25 kW. One gateway, whose last reading of 10 kW still counts, is out of reach.
The others' powers take the total to 27 kW, back to 20, and to 27 again. Nothing is changed.

Right: the latch trips both times, or its output fails safe. A rule with no state cuts both times, on the same answers.
Wrong: a jump needs readings from after the last, and those come only without the dark gateway. The two commands then differ, so the latch
stays as it is, and the inverter keeps full power by rule.

--without: no gateway is out of reach.
"""

from time import sleep

from common import Grid, program
from rig.story import WITHOUT, main, now, until

RULES = """input power(bus; kw: number) at bus optional.
state trip(inverter; x: 0..1 starts 0) at inverter kept.
output plain(inverter; kw: number) at inverter take min.
failsafe limit(I, 2) if inverter(I, _, _).
failsafe plain(I, 2) if inverter(I, _, _).
total(F, sum P) if power(B, P), bus(B, F, _).
over(I) if inverter(I, B, _), bus(B, F, _), total(F, P), P > 25.
next trip(I, 1) if over(I).
next trip(I, 0) if inverter(I, _, _), not over(I).
limit(I, R) if inverter(I, _, R).
limit(I, 0) if trip(I, 1).
plain(I, R) if inverter(I, _, R).
plain(I, 0) if over(I).
"""


def story(poletop):
    cluster = Grid(poletop, feeders=(1, 1, 1))

    def make(place, kw):
        cluster.quick[place] = {(f"bus/b{place}", "power"): {"kw": kw}}

    for place, kw in enumerate((5, 10, 5)):
        make(place, kw)
    cluster.deployed("main", program("lease 3 min.", RULES))
    cluster.await_limits(10, 10, 10)
    sleep(3)
    if not WITHOUT:
        cluster.isolate(["bus/b1"])
    for kw, limit in (12, 0), (5, 10):
        sleep(2)
        make(0, kw)
        cluster.await_limits(limit, 10 if not WITHOUT else limit, limit)
    sleep(3)
    began = now()
    make(0, 12)
    is_cut = until(lambda: cluster.limits()[0] <= 2, 12)
    print(outcome := f"at 27 kW, `plain` was written {cluster.trail(0, began, 'plain')} and i0's limit is {cluster.record.state('inverter/i0')}")
    return not is_cut and outcome


main(story)
