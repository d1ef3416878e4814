"""A schedule's header says in brackets what its times mean: `Timestamp (Hour Ending)`, `Start (EST)` or `End (local)`. That is dropped
unless it is a zone that poletop knows, so each row is saved an hour or more out. These files used to be refused.

Each should be saved as it is meant, from 12:00 to 13:00 UTC, or refused.

--without: the headers and options say the same in ways that are understood.
"""

from rig.grids.yard import SCHEDULED, Yard
from rig.story import WITHOUT, main, size, write
from rig.sunspec import SunSpec, older

MEANT = "2030-06-21 12:00:00 UTC until 2030-06-21 13:00:00 UTC"
FILES = [
    ("Timestamp (Hour Ending)", "2030-06-21 13:00", "--each 1h --zone UTC"),
    ("Start (EST),End (EST)", "2030-06-21 07:00,2030-06-21 08:00", "--zone America/New_York"),
    ("Start Time (in UTC)", "2030-06-21 12:00", "--each 1h --zone Europe/Berlin"),
    ("start_utc,end_local", "2030-06-21 12:00,2030-06-21 15:00", ""),
]
PLAIN = [
    ("interval_end", "2030-06-21 13:00", "--each 1h --zone UTC"),
    ("Start (UTC),End (UTC)", "2030-06-21 12:00,2030-06-21 13:00", ""),
]


def story(poletop):
    yard, wrong = Yard(poletop, {"pv1": SunSpec(older()).entry("pv1", "pv1")}, SCHEDULED), []
    for header, cells, options in PLAIN if WITHOUT else FILES:
        write("envelope.csv", f"inverter,{header},kw", f"pv1,{cells},1")
        if yard.run(f"schedule envelope --from envelope.csv --no-wait {options}").returncode == 0:
            if MEANT not in (saved := yard.must("schedule envelope --of pv1").splitlines()[-1]):
                wrong.append(f"`{header}` with `{cells}` and `{options}` is saved as {saved}")
            yard.must("schedule envelope --clear --no-wait --yes")
    size(len(wrong))
    return wrong


main(story)
