"""An area's radio network goes down, so its inverters fail safe to 0. Their envelopes are then cut from 10 kW to 1. When
the network returns, the area's hosts answer before they have heard of the new rows, so none warns of them, and the
inverters get 10 kW until they come.

--without: the controllers' links return 4 s before the gateways'.
"""

import time

from rig.grids.network import Network
from rig.links import heal
from rig.story import WITHOUT, main, needs, now, stamp, write

PROGRAM = """table bus(id; controller) at controller.
schedule envelope(bus; kw: 0..1000) at bus.
output limit(bus; kw: number) at bus.
failsafe limit(B, 0) if bus(B, _).
limit(B, Kw) if envelope(B, Kw).
"""
AREA = {"s2": "b,substation", "p0": "b,pole", "p1": "b,pole"}
COUNT = 4


def story(poletop):
    cluster = Network(poletop, {"s0": "a,substation", "s1": "a,substation"} | AREA, "standard")
    buses, record = [f"bus/b{n}" for n in range(COUNT)], cluster.record
    cluster.init(bus=["id,controller", *(f"b{n},p0" for n in range(COUNT))])
    cluster.start(*cluster.controllers, *buses)
    for bus in buses:
        cluster.equip(bus, [bus], dict)
    cluster.deploy(PROGRAM)

    def save(kw):
        span = f"{stamp(time.time() - 60)},{stamp(time.time() + 3600)}"
        write("envelopes.csv", "bus,from,until,kw", *(f"b{n},{span},{kw}" for n in range(COUNT)))
        cluster.must("schedule envelope --from envelopes.csv")

    save(10)
    needs(lambda: all(record.computed(it) == 10 for it in buses), "control")
    cluster.isolate([*AREA, *buses])
    needs(lambda: all(record.held(it) == 0 for it in buses), "the fail-safes")
    cluster.await_leader()
    save(1)
    saved = now()
    time.sleep(5)
    if WITHOUT:
        cluster.isolate(buses)
        time.sleep(4)
    heal()
    needs(lambda: all(record.computed(it) == 1 for it in buses), "the new rows in force")
    return [
        f"{it['device']} had {it['value']} kW for {record.last(it['device'])['at'] - it['at']:.2f} s"
        for it in record.writes
        if it["at"] > saved and it["value"] > 1
    ]


main(story)
