"""With `--dates month-first`, the date 06.07.2030 is saved as 6 July, and not as 7 June. With --without it is written
06/07/2030.
"""

import os

from rig.grids.town import RATED, Town
from rig.story import WITHOUT, main, write

PROGRAM = RATED + "schedule envelope(inverter; kw: number) at inverter optional.\nlimit(I, Kw) if envelope(I, Kw).\n"


def story(poletop):
    os.environ["TZ"] = "UTC"
    c = Town(poletop, PROGRAM).up()
    date = "06/07/2030" if WITHOUT else "06.07.2030"
    write("rows.csv", "inverter,from,until,kw", f"i1,{date} 12:00,{date} 13:00,2")
    if c.show("schedule envelope --from rows.csv --zone UTC --dates month-first").returncode:
        return False
    return "2030-06-07" not in c.show("schedule envelope --of i1").stdout


main(story)
