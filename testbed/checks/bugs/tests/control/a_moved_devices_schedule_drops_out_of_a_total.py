"""Each bus may use the room that the inverters' scheduled envelopes leave. An inverter is moved to another bus, with no
fault. Its new gateway has the plan before the rows, takes its old booklet to be current, and reports that there is no
row. So for a moment every bus is given room that is not there.

--without: the buses are moved to other poles instead, each with its inverter.
"""

import time

from rig.grids.room import COUNT, OPTIONAL_ROOM, Room
from rig.story import WITHOUT, main, needs, now


def story(poletop):
    cluster = Room(poletop, OPTIONAL_ROOM)
    buses, record = cluster.buses, cluster.record
    for turn in range(1, 9):
        needs(lambda: all(record.computed(it, "room") == 20 for it in buses), "control")
        began, bus = now(), f"b{turn % COUNT}"
        cluster.must(f"grid put bus id={bus} controller=p{turn // 5}" if WITHOUT else f"grid put inverter id=i0 bus={bus}")
        time.sleep(3)
        if wrong := [it for it in record.writes if it["at"] > began and it["value"] > 20]:
            return [f"at move {turn}, {it['device']} was given {it['value']} kW, and there are 20" for it in wrong]
    return False


main(story)
