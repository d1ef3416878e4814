"""Timers have ended, and hold outputs of i2 at 0. Their atoms always hold, and read a `kept` state or a schedule of
every inverter, required or optional. i0 is moved to another bus, with no fault. The timers of i2, which has not moved,
start again, so its cuts are lifted for their whole time.

--without: nothing is moved.
"""

import time

from rig.grids.three_buses import ThreeBuses
from rig.story import WITHOUT, main, needs, stamp, write

READ = {
    "armed": "state armed(inverter; x: 0..1 starts 1) at inverter kept",
    "ready": "state ready(inverter; x: 0..1 starts 1) at inverter optional kept",
    "envelope": "schedule envelope(inverter; x: 0..1) at inverter",
    "offer": "schedule offer(inverter; x: 0..1) at inverter optional",
}
RULES = """{declaration}.
output by_{name}(inverter; kw: number) at inverter take min.
failsafe by_{name}(I, 0) if inverter(I, _).
all_{name}(sum X) if {name}(_, X).
hot_{name}(I) if inverter(I, B), voltage(B, V), V > 1.05, all_{name}(X), X > 2.5.
by_{name}(I, 5) if inverter(I, _).
by_{name}(I, 0) if hot_{name}(I) for 6 s.
"""


def story(poletop):
    cluster = ThreeBuses(poletop, "".join(RULES.format(name=it, declaration=READ[it]) for it in READ), [1.08] * 3)
    span = f"{stamp(time.time() - 60)},{stamp(time.time() + 3600)}"
    write("rows.csv", "inverter,from,until,x", *(f"i{n},{span},1" for n in range(3)))
    for schedule in ("envelope", "offer"):
        cluster.must(f"schedule {schedule} --from rows.csv")
    for bus in ("b1", "b0"):
        needs(lambda: all(cluster.record.state("inverter/i2", f"by_{it}") == (0, "rule") for it in READ), "the ends")
        time.sleep(4)
        cluster.move("i0", "b0" if WITHOUT else bus)
        time.sleep(5)
        for name in READ:
            if any(values := cluster.values_since_the_move("inverter/i2", f"by_{name}")):
                yield f"after i0's move to {bus}, by_{name} of i2 was written {values}"


main(story)
