"""b0 has two inverters with `kept` states, and a disk on which each sync takes 0.3 s. One inverter is moved to b1. b0 takes permit after permit instead of letting go,
and the inverter stays in fail-safe.

--without: the disk is fast.
"""

import sys
from time import sleep

from rig.grids.latches import Latches, slow_the_disk
from rig.story import WITHOUT, main, needs, until


def story(poletop):
    cluster = Latches(poletop)
    record = cluster.record
    cluster.must("grid put inverter id=i3 bus=b0")
    ms = 0 if WITHOUT else int(sys.argv[-1]) if sys.argv[-1].isdigit() else 300
    slow_the_disk(cluster, "bus/b0", ms)
    sleep(10)
    needs(lambda: record.computed("inverter/i0") == 5, "control")
    permits = cluster.log("bus/b0").count("has permit")
    cluster.move("i0", "b1")
    has_moved = until(lambda: record.last("inverter/i0")["gateway"] == "bus/b1", 45)
    permits = cluster.log("bus/b0").count("has permit") - permits
    print(f"its last write came {record.last('inverter/i0')['at'] - cluster.moved_at:.1f} s after the move; {permits} permits")
    if not has_moved:
        cluster.show("status")
        yield f"after 45 s and {permits} permits b0 has not let go, and i0 is {record.state('inverter/i0')}"


main(story)
