"""Each sync of b0's disk takes 0.3 s. A `kept` state jumps every second or so, and each jump alone is saved in 0.6 s. But each now
costs further saves, for its permits, so the next jump is overdue and the inverter fails safe.

--without: the disk is fast.
"""

import sys
from time import sleep

from rig.grids.latches import Latches, slow_the_disk
from rig.story import WITHOUT, main


def story(poletop):
    cluster = Latches(poletop)
    record = cluster.record
    ms = 0 if WITHOUT else int(sys.argv[-1]) if sys.argv[-1].isdigit() else 300
    slow_the_disk(cluster, "bus/b0", ms)
    sleep(8)
    cluster.await_limit(5)
    before = len(record.of("inverter/i0"))
    for swing in range(16):
        cluster.pu[0] = (1.2, 0.8)[swing % 2]
        sleep(0.9 + swing % 5 * 0.1)
    values = [it["value"] for it in record.of("inverter/i0")[before:]]
    print(values)
    if 1 in values:
        yield f"{values.count(1)} fail-safes in 16 jumps"


main(story)
