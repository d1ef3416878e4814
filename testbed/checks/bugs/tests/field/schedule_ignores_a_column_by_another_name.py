"""A schedule has a column that changes its row's meaning, under a name or with a spelling that is not on poletop's lists. The row is saved
as if the column were not there: at midnight, a thousand times too high, for too long, or though it is cancelled. Each should be refused.

--without: the same columns have the names and spellings that are listed.
"""

from rig.grids.yard import SCHEDULED, Yard
from rig.story import WITHOUT, main, size, write
from rig.sunspec import SunSpec, older

DAY, HOUR = "2030-06-21", "2030-06-21 13:00"
# The row's start, its other column and cell, and those as they are listed.
FILES = [
    (DAY, "Generation Hour", "14", "Delivery Hour", "14"),
    (DAY, "hour", "13-14", "hour", "13"),
    (DAY, "hour", "13h30", "hour", "13:30"),
    (HOUR, "stop", "2030-06-21 13:15", "end", "2030-06-21 13:15"),
    (HOUR, "unit", "Watt", "unit", "W"),
    (HOUR, "Unit of Measurement", "W", "Unit of Measure", "W"),
    (HOUR, "Event Status", "Cancelled", "Status", "Cancelled"),
    (HOUR, "enabled", "f", "enabled", "false"),
    (HOUR, "enabled", "0.0", "enabled", "0"),
]


def story(poletop):
    yard, wrong = Yard(poletop, {"pv1": SunSpec(older()).entry("pv1", "pv1")}, SCHEDULED), []
    for start, *forms in FILES:
        column, cell = forms[2:] if WITHOUT else forms[:2]
        write("envelope.csv", f"inverter,from,kw,{column}", f"pv1,{start},500,{cell}")
        if yard.run("schedule envelope --from envelope.csv --no-wait --each 1h --zone UTC").returncode == 0:
            wrong.append(f"with `{column}` of `{cell}`: {yard.must('schedule envelope --of pv1').splitlines()[-1]}")
            yard.must("schedule envelope --clear --no-wait --yes")
    size(len(wrong))
    return wrong


main(story)
