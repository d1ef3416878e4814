"""Each row of a schedule begins a second after the last one ends: 14:00:01 to 14:30:00, then 14:30:01 to 15:00:00.

Amber's API gives Australia's market intervals so (https://github.com/amberelectric/public-api/issues/256), which has caused just
this gap elsewhere (https://github.com/longzheng/open-dynamic-export/pull/124). The manual says that a file is refused for
"a row that ends just short of the next", and one that ends at 14:29:59 is. This one is saved with no warning, and at every boundary the inverter
is written its fail-safe of 0 for a second.

Right: it is refused like the other, or the limit stays at 3 kW.
--without: the rows end a second early instead.
"""

import time

from rig.grids.yard import SCHEDULED, Yard
from rig.story import WITHOUT, main, needs, stamp, write
from rig.sunspec import Inverter


def story(poletop):
    inverter = Inverter()
    yard = Yard(poletop, {"pv1": inverter.entry("pv1", "pv1")}, SCHEDULED)
    edge = (int(time.time()) + 70) // 60 * 60
    late, early = (0, 1) if WITHOUT else (1, 0)
    rows = (f"pv1,{stamp(start + late)},{stamp(start + 1800 - early)},3" for start in (edge - 1800, edge))
    write("rows.csv", "inverter,startTime,endTime,kw", *rows)
    saved = yard.run("schedule envelope --from rows.csv")
    print(saved.said)
    if saved.returncode not in (0, 4):
        return None
    needs(lambda: inverter.limit_kw() == 3, "the first row")
    time.sleep(max(0, edge - 2 - time.time()))
    least = 3
    while time.time() < edge + 4:
        least = min(least, inverter.limit_kw())
        time.sleep(0.02)
    if least < 3:
        return f"the file is saved, and between two rows of 3 kW the inverter is limited to {least} kW"


main(story)
