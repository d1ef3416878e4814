"""Under `lease 30 s` and a grid-wide maximum, two poles are cut off in turn, each 4 s after the other's return, and a fact is put each time.
Inverters whose gateways are well then fail safe for a few seconds, in about one such fact of three.

--without: the lease is 2 s.
"""

from time import sleep

from rig.grids.shared import VOLTAGE, Shared, program
from rig.links import heal
from rig.story import WITHOUT, longest_failsafe, main, size

RULES = f"""{VOLTAGE}fact tight(; on: 0..1) everywhere.
failsafe limit(I, 8) if inverter(I, _, _).
top(max V) if voltage(_, V).
limit(I, R) if inverter(I, _, R).
limit(I, 1) if inverter(I, _, _), tight(1), top(V), V > 0.
"""


def story(poletop):
    cluster = Shared(poletop)
    cluster.add_program("main", program("" if WITHOUT else "lease 30 s.", RULES))
    cluster.await_limits(10, 10, 10)
    cluster.record.clear()
    for turn in range(7):
        cluster.isolate([f"p{turn % 2}"])
        cluster.must(f"put tight on={(turn + 1) % 2}")
        sleep(4.5)
        heal()
        sleep(4)
    longest = longest_failsafe(cluster.record.writes)
    size(longest)
    return longest > 0 and f"an inverter was in fail-safe for {longest:.1f} s"


main(story)
