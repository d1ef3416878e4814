"""A feeder's envelope is a schedule of its head, whose gateway is not the inverter's. While the area is dark, an envelope of 0 is saved. On its
return the inverter's gateway is cleared once it has its own booklet, and runs by the head's replaced rows.

--lift: under a stop the area loses its uplink; the envelope of 0 is saved, and then the stop is lifted.
--plain: the same with no fault at all, and `--no-wait`.
--without: the inverter's gateway returns 4 s after the rest, or the lift is given once the area is back.
"""

import sys
import time

from rig.grids.capped import span
from rig.grids.network import Network
from rig.links import heal
from rig.story import WITHOUT, main, needs, now, write

PROGRAM = """table bus(id; controller) at controller.
table inverter(id; bus, head) at bus.
table head(id; bus) at bus.
schedule envelope(head; kw: 0..100) at head.
output limit(inverter; kw: number) at inverter.
failsafe limit(I, 0) if inverter(I, _, _).
limit(I, K) if inverter(I, _, H), envelope(H, K).
"""
AREA = {"s3": "b,substation"} | {f"p{n}": "b,pole" for n in range(4)}
PLAIN = "--plain" in sys.argv
LIFT = PLAIN or "--lift" in sys.argv


def story(poletop):
    cluster = Network(poletop, {f"s{n}": "a,substation" for n in range(3)} | AREA, "standard")
    buses, record, wrong = [f"bus/b{n}" for n in range(3)], cluster.record, []
    inverters = ["inverter/i1", "inverter/i2"]

    def allow(kw):
        write("rows.csv", "head,from,until,kw", f"h,{span(-1, 1)},{kw}")
        cluster.must("schedule envelope --from rows.csv --no-wait")

    cluster.init(
        "--keepers s0,s1,s2",
        bus=["id,controller", "b0,p0", "b1,p1", "b2,s3"],
        inverter=["id,bus,head", "i1,b1,h", "i2,b2,h"],
        head=["id,bus", "h,b0"],
    )
    cluster.start(*cluster.controllers, *buses)
    for bus, device in zip(buses, ["head/h", *inverters], strict=False):
        cluster.equip(bus, [device], dict)
    cluster.deploy(PROGRAM)
    for turn in range(4):
        allow(8)
        needs(lambda: all(record.computed(it) == 8 for it in inverters), "control")
        if LIFT:
            cluster.must("stop --reason order")
        if not PLAIN:
            (cluster.cut if LIFT else cluster.isolate)([*AREA, *buses])
        needs(lambda: all(record.held(it) == 0 for it in inverters), "0")
        allow(0)
        saved = now()
        if LIFT and not WITHOUT:
            cluster.must("lift stop")
        time.sleep(3)
        if WITHOUT:
            cluster.isolate(buses[1:])
            time.sleep(4)
        heal()
        if LIFT and WITHOUT:
            cluster.must("lift stop")
        time.sleep(6)
        for it in inverters:
            later = [write for write in record.of(it) if write["at"] > saved]
            for first, then in zip(later, [*later[1:], {"at": now()}], strict=False):
                if first["value"] > 0:
                    wrong.append(f"turn {turn}: {it} had {first['value']} kW for {then['at'] - first['at']:.2f} s")
    return wrong


main(story)
