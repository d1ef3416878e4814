"""With `time_zone = "UTC+10"` in gateway.toml, the program's clock is ten hours behind UTC, so 20 hours wrong, and
nothing is said.

The name is no zone's, so it is tried as a POSIX rule, in which the sign is the other way round. "UTC-6" and "GMT+1"
go the same way. A schedule's file reads the very same words, as in `12:00 UTC+10`, as ten hours ahead.

It should mean ten hours ahead, or be refused with advice.
"""

import time

from rig.grids.yard import TABLES, Yard
from rig.story import WITHOUT, main, needs
from rig.sunspec import SunSpec, older

PROGRAM = (
    TABLES + "input clock(inverter; day: number, hour: number) at inverter.\nlimit(I, 2) if clock(I, _, H), H >= 0.\n"
)


def story(poletop):
    zone = "AEST-10" if WITHOUT else "UTC+10"
    cluster = Yard(poletop, {"pv1": SunSpec(older()).entry("pv1", "pv1")}, PROGRAM, time_zone=zone)
    is_refused = lambda: cluster.processes["bus/pv1"].poll() is not None and "time_zone" in cluster.log("bus/pv1")
    row = needs(lambda: is_refused() or cluster.row("clock", "pv1"), "the clock", gap=0.2)
    if row is not True and abs((ahead := int(row[0]) * 24 + float(row[1]) - time.time() / 3600) - 10) > 0.1:
        return f'with time_zone = "{zone}" the clock is at UTC{ahead:+.0f}'


main(story)
