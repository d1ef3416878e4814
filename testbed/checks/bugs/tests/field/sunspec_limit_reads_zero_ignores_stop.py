"""An inverter whose WMaxLimPct always reads 0 is not sent a limit of 0, and `poletop stop` says that it has confirmed
the stop.

Its model 123 is laid out as in a published dump of an SMA Sunny Boy 3.6, which was making 1.08 kW while WMaxLimPct
read 0 and WMaxLim_Ena read 1. It has no timers. The driver takes the 0 for the limit in force, so it skips the write
for a stop, or for a fail-safe of 0. The inverter keeps its last limit for good, and the output is shown as written.
(The 0 is sent only by luck, if it falls between another write and the next read.) Here `capped` has 2 kW before the
stop, and `spare` has only its fail-safe.

The 0 should be written. The driver has seen this register read 0 after other values were acknowledged, and sees the
inverter produce far more than 0. For the same reason `poletop probe --try-limit` refuses any limit, as not "under
the 0 kW that it has now".
"""

import time

from rig.grids.yard import TABLES, Yard
from rig.story import WITHOUT, main, needs
from rig.sunspec import NO_U16, SunSpec, controls, older

PROGRAM = (
    TABLES
    + """
fact cap(inverter; kw: number) at inverter.
input power(inverter; kw: number) at inverter.
limit(I, K) if cap(I, K), power(I, _).
"""
)


class ShowsZero(SunSpec):
    def read(self, address, count):
        self[103, 12] = min(3000, int(50 * self.percent()))
        words = super().read(address, count)
        if self.covers(address, count, 123, 3) and not WITHOUT:
            words[self.at[123] + 3 - address] = 0
        return words


def story(poletop):
    inverters = {
        name: ShowsZero(older({123: controls({4: NO_U16, 5: NO_U16, 6: NO_U16, 7: 1})})) for name in ("capped", "spare")
    }
    cluster = Yard(poletop, {name: it.entry(name, name) for name, it in inverters.items()}, PROGRAM)
    needs(lambda: cluster.row("power", "capped") and cluster.row("power", "spare"), "their readings", gap=0.2)
    time.sleep(2)
    cluster.checked("put cap inverter=capped kw=2")
    needs(lambda: inverters["capped"].percent() == 40, "the cap", gap=0.2)
    time.sleep(6)
    stop = cluster.run("stop")
    time.sleep(15)
    if running := [f"{name} makes {it[103, 12]} W" for name, it in inverters.items() if it.percent() != 0]:
        return f"15 s after the stop {' and '.join(running)}, and `stop` said: {stop.stdout.strip().splitlines()[-1]}"


main(story)
