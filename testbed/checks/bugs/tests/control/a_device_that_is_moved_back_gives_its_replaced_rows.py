"""Each bus may use the room that the inverters' scheduled envelopes leave. An inverter is moved away, its envelope is
raised, and it is moved back. Its gateway has kept the replaced rows, and reports those until its new booklet comes. So
for a moment every bus is given room that is not there.

--without: it is moved on to a gateway that has never had it.
"""

import time

from rig.grids.network import Network
from rig.story import WITHOUT, main, needs, now, stamp, write

PROGRAM = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
schedule envelope(inverter; kw: 0..1000) at inverter.
output room(bus; kw: number) at bus.
failsafe room(B, 0) if bus(B, _).
promised(sum Kw) if envelope(_, Kw).
room(B, 100 - Kw) if bus(B, _), promised(Kw).
"""
COUNT = 4


def story(poletop):
    controllers = {"s0": "a,substation", "s1": "a,substation", "s2": "b,substation", "p0": "a,pole", "p1": "b,pole"}
    cluster = Network(poletop, controllers, "standard")
    buses, record = [f"bus/b{n}" for n in range(COUNT)], cluster.record
    cluster.init(
        bus=["id,controller", *(f"b{n},p{n // 2}" for n in range(COUNT))],
        inverter=["id,bus", *(f"i{n},b{n}" for n in range(COUNT))],
    )
    cluster.start(*cluster.controllers, *buses)
    for bus in buses:
        cluster.equip(bus, [bus], dict)
    cluster.deploy(PROGRAM)
    span = f"{stamp(time.time() - 60)},{stamp(time.time() + 3600)}"
    write("envelopes.csv", "inverter,from,until,kw", *(f"i{n},{span},20" for n in range(COUNT)))
    cluster.must("schedule envelope --from envelopes.csv")
    for turn in range(1, COUNT if WITHOUT else 7):
        write("raised.csv", "inverter,from,until,kw", f"i0,{span},{20 + turn}")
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
