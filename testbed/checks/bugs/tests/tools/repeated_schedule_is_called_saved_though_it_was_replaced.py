"""A schedule of 0 kW is saved under an `--id`, and a colleague then replaces its row with 4 kW. The first command is repeated with
its `--id`, as after an unknown outcome. It says "Saved" and "The gateways of 1 of 1 device have it", with no warning, while the
inverter has 4 kW. A `grid put` that is repeated after a `grid delete` does the same. Each should say that it has been undone, as a
repeated `put`, `deploy` or `override` does.

With --without nothing undoes them.
"""

import time
from pathlib import Path

from common import PLAIN, await_limits, start
from rig.story import WITHOUT, main, stamp, write

PROGRAM = PLAIN + "schedule envelope(inverter; kw: 0..1000) at inverter optional.\nlimit(I, Kw) if envelope(I, Kw).\n"
SAVE, PATCH = "schedule envelope --from off.csv --id outage", "grid put inverter id=i9 bus=a --id new-roof"


def story(poletop):
    cluster = start(poletop, PROGRAM)
    span = f"{stamp(time.time() - 60)},{stamp(time.time() + 3600)}"
    for name, kw in ("off", 0), ("on", 4):
        write(f"{name}.csv", "inverter,from,until,kw", f"i1,{span},{kw}")
    cluster.must(SAVE)
    await_limits(cluster, 0, 5, 5)
    cluster.must(PATCH)
    if not WITHOUT:
        cluster.must("schedule envelope --from on.csv", "operate")
        cluster.must("grid delete inverter id=i9")
        await_limits(cluster, 4, 5, 5)
    again = cluster.show(PATCH)
    cluster.must("grid get --out model")
    if again.returncode == 0 and "warning" not in again.said and "i9" not in Path("model/inverter.csv").read_text():
        yield "the repeated `grid put` was called saved with no warning, and the model has no i9"
    again = cluster.show(SAVE)
    if again.returncode == 0 and "warning" not in again.said and (kw := cluster.record.held("inverter/i1")) != 0:
        yield f"the repeated schedule of 0 kW was called saved and in force with no warning, and the inverter has {kw} kW"


main(story)
