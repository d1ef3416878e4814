"""An inverter whose envelope is 0 throughout is moved to and fro, with no fault, while other inverters' rows are saved. A
gateway that has had it before writes its fail-safe before it has the long rows. With --without, no other rows are saved, so
that gateway has yet to forget the inverter's.
"""

import random
import time

from rig.grids.network import Network
from rig.story import WITHOUT, main, needs, now, stamp, write

PROGRAM = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
schedule envelope(inverter; kw: 0..1000) at inverter.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1.5) if inverter(I, _).
limit(I, Kw) if envelope(I, Kw).
"""


def story(poletop):
    controllers = {"s0": "a,substation", "s1": "a,substation", "s2": "b,substation", "p0": "a,pole", "p1": "b,pole"}
    c, buses = Network(poletop, controllers, "standard"), ["bus/b0", "bus/b1"]
    c.init(bus=["id,controller", "b0,p0", "b1,p1"], inverter=["id,bus", "i0,b0", "i1,b0", "i2,b1"])
    c.start(*c.controllers, *buses)
    for bus in buses:
        c.equip(bus, [f"inverter/i{n}" for n in range(3)], dict)
    c.deploy(PROGRAM)

    def save(kw, *inverters):
        span = f"{stamp(time.time() - 60)},{stamp(time.time() + 3600)}"
        write("rows.csv", "inverter,from,until,kw", *(f"{it},{span},{kw}" for it in inverters))
        c.must("schedule envelope --from rows.csv")

    later, values = int(time.time()) + 7200, random.Random(1)
    spans = [f"{stamp(later + 300 * n)},{stamp(later + 300 * n + 300)}" for n in range(20000)]
    rows = (f"i{n},{span},{values.randrange(5000) / 1000}" for n in range(3) for span in spans)
    write("long.csv", "inverter,from,until,kw", *rows)
    c.must("schedule envelope --from long.csv")
    save(0, "i0", "i1", "i2")
    for turn in range(1, 7):
        needs(lambda: c.record.computed("inverter/i0") == 0, "the envelope")
        began = now()
        c.must(f"grid put inverter id=i0 bus=b{turn % 2}")
        time.sleep(3.5)
        writes = [it for it in c.record.of("inverter/i0") if it["at"] > began]
        print([(round(it["at"] - began, 2), it["gateway"], it["value"], it["source"]) for it in writes])
        if any(it["value"] > 0 for it in writes):
            return f"at move {turn}, i0 was given 1.5 kW under an envelope of 0"
        if not WITHOUT:
            save(turn, "i1", "i2")
    return False


main(story)
