"""Each bus may use the room that the inverters' scheduled envelopes leave. An inverter is moved away, its envelope is
raised, and it is moved back. Its gateway has kept the replaced rows, and reports those until its new booklet comes. So
for a moment every bus is given room that is not there.

--without: it is moved on to a gateway that has never had it.
"""

import time

from rig.grids.room import COUNT, ROOM, Room
from rig.story import WITHOUT, main, needs, now, write


def story(poletop):
    cluster = Room(poletop, ROOM)
    buses, record = cluster.buses, cluster.record
    for turn in range(1, COUNT if WITHOUT else 7):
        write("raised.csv", "inverter,from,until,kw", f"i0,{cluster.span},{20 + turn}")
        cluster.must("schedule envelope --from raised.csv")
        room = 20 - turn
        needs(lambda room=room: all(record.computed(it, "room") == room for it in buses), "the new row in force")
        time.sleep(2.5)
        began = now()
        cluster.must(f"grid put inverter id=i0 bus=b{turn if WITHOUT else 2 + turn % 2}")
        time.sleep(2)
        if wrong := [it for it in record.writes if it["at"] > began and it["value"] > room]:
            return [f"at move {turn}, {it['device']} was given {it['value']} kW, and there are {room}" for it in wrong]
    return False


main(story)
