"""Under a stop an area loses its backhaul. An envelope of 0 is saved, and then the stop is lifted, so one or the other
always holds its inverters at 0. When the backhaul returns the lift comes first, and they run by the old envelope. With
--override an `--at-most 0` is saved in place of the envelope, and is overtaken too.

--without: the stop is lifted once the area is back.
"""

import sys
import time

from rig.grids.capped import span
from rig.grids.network import Network
from rig.links import heal
from rig.story import WITHOUT, main, needs, now, write

PROGRAM = """table bus(id; controller) at controller.
schedule envelope(bus; kw: 0..100) at bus.
output limit(bus; kw: number) at bus take min.
failsafe limit(B, 3) if bus(B, _).
limit(B, K) if envelope(B, K).
"""
AREA = {"s3": "b,substation", "p0": "b,pole"}


def story(poletop):
    cluster = Network(poletop, {f"s{n}": "a,substation" for n in range(3)} | AREA, "standard")
    bus, record = "bus/b0", cluster.record

    def allow(kw):
        write("rows.csv", "bus,from,until,kw", f"b0,{span(-1, 1)},{kw}")
        cluster.must("schedule envelope --from rows.csv")

    cluster.init("--keepers s0,s1,s2", bus=["id,controller", "b0,p0"])
    cluster.start(*cluster.controllers, bus)
    cluster.equip(bus, [bus], dict)
    cluster.deploy(PROGRAM)
    for _ in range(2):
        allow(8)
        needs(lambda: record.computed(bus) == 8, "control")
        cluster.must("stop --reason order")
        needs(lambda: record.held(bus) == 0, "the stop")
        stopped = now()
        cluster.cut([*AREA, bus])
        if "--override" in sys.argv:
            cluster.must("override crew limit --at-most 0 --reason work")
        else:
            allow(0)
        if WITHOUT:
            heal()
            time.sleep(6)
        cluster.must("lift stop")
        heal()
        time.sleep(6)
        if raised := [it for it in record.of(bus) if it["at"] > stopped and it["value"] > 0]:
            return f"b0 had {raised[0]['value']} kW for {record.last(bus)['at'] - raised[0]['at']:.2f} s"
        cluster.run("lift crew")
    return False


main(story)
