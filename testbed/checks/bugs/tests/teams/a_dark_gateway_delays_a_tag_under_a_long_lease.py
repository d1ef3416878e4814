"""Under `lease 3 min`, one gateway of a feeder is out of reach. Its `optional` voltage was normal. The program has a timer on each inverter's own bus,
which is far from running. A crew tags an inverter at a healthy gateway, and takes the tag off.

Right: a lease delays no tag at a gateway that is in reach (docs/time.md), and the dark gateway's last reading still counts. So the tag is written
within a second, and its end brings full power back.
Wrong: beside a timer, a fact's plan does without the dark gateway's frame. The tag waits for the plan's deadline, and after its end
the inverter has its fail-safe while that frame counts.

--without: no gateway is out of reach.
"""

from time import sleep

from common import Grid, program
from rig.story import WITHOUT, main, now, time_until

RULES = """input voltage(bus; pu: number) at bus optional.
fact tag(inverter) at inverter.
failsafe limit(I, 2) if inverter(I, _, _).
high(F) if voltage(B, V), bus(B, F, _), V > 1.05.
limit(I, R) if inverter(I, _, R).
limit(I, 3) if inverter(I, B, _), bus(B, F, _), high(F).
limit(I, 0) if tag(I).
own(I) if inverter(I, B, _), voltage(B, V), V > 1.1.
limit(I, 1) if own(I) for 20 s.
"""


def story(poletop):
    cluster = Grid(poletop, feeders=(1, 1, 1))
    cluster.deployed("main", program("lease 3 min.", RULES))
    cluster.await_limits(10, 10, 10)
    sleep(3)
    if not WITHOUT:
        cluster.isolate(["bus/b1"])
    sleep(2)
    began = now()
    cluster.must("put tag inverter=i0 --no-wait")
    took = time_until(lambda: cluster.limits()[0] == 0, 10) or 10
    sleep(4)
    cluster.must("delete tag inverter=i0 --no-wait")
    is_back = time_until(lambda: cluster.limits()[0] == 10, 12)
    print(f"the tag took {took:.1f} s:", cluster.trail(0, began))
    if took > 2:
        yield f"the tag was written {took:.1f} s after it was saved"
    if not is_back:
        yield f"12 s after the tag's end, i0 has {cluster.record.state('inverter/i0')}"


main(story)
