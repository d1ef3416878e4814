"""An area loses its backhaul. Its rules need a reading of another area, so its hosts answer with the fail-safe of 0, and
no lease lapses. A stop and a tag are saved. When the backhaul returns, the reading comes before they do: inverters get
full power under the stop, and the tagged switch is closed for good.

--without: the area's gateways are cut off from their hosts too, so that their leases lapse.
"""

import time

from rig.grids.network import Network
from rig.links import heal
from rig.story import WITHOUT, main, needs, now

PROGRAM = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
table head(id; bus) at bus.
fact tag(inverter) at inverter.
input voltage(head; pu: number) at head.
output limit(inverter; kw: number) at inverter.
output close(inverter; on: 0..1) at inverter hold.
failsafe limit(I, 0) if inverter(I, _).
peak(max V) if voltage(_, V).
limit(I, 10) if inverter(I, _), peak(V), V < 1.05.
close(I, 1) if inverter(I, _), peak(V), V < 0.98, not tag(I).
"""
AREA = {"s3": "b,substation", "p1": "b,pole", "p2": "b,pole"}


def story(poletop):
    cluster = Network(poletop, {f"s{n}": "a,substation" for n in range(3)} | {"p0": "a,pole"} | AREA, "standard")
    far, record, head = {f"bus/b{n}": f"inverter/i{n}" for n in range(1, 5)}, cluster.record, {"pu": 1.0}
    cluster.init(
        "--keepers s0,s1,s2",
        bus=["id,controller", "b0,p0", *(f"b{n},p1" for n in range(1, 5))],
        inverter=["id,bus", *(f"i{n},b{n}" for n in range(1, 5))],
        head=["id,bus", "h,b0"],
    )
    cluster.start(*cluster.controllers, "bus/b0", *far)
    cluster.equip("bus/b0", ["head/h"], lambda: {("head/h", "voltage"): head})
    for bus, inverter in far.items():
        cluster.equip(bus, [inverter], dict)
    cluster.deploy(PROGRAM)
    for turn in range(1, 3):
        needs(lambda: all(record.computed(it) == 10 for it in far.values()), "control")
        (cluster.isolate if WITHOUT else cluster.cut)([*AREA, *far])
        needs(lambda: all(record.held(it) == 0 for it in far.values()), "the fail-safes")
        cluster.must(f"put tag inverter=i{turn}")
        cluster.must("stop --reason order")
        saved, head["pu"] = now(), 0.97
        time.sleep(5)
        heal()
        needs(lambda: all(record.computed(it) == 0 for it in far.values()), "the stop in force")
        time.sleep(2)
        later = [it for it in record.writes if it["at"] > saved and it["value"] > 0]
        wrong = [
            f"{it['device']} had 10 kW for {record.last(it['device'])['at'] - it['at']:.2f} s under the stop"
            for it in later
            if it["output"] == "limit"
        ]
        if any((it["device"], it["output"]) == (f"inverter/i{turn}", "close") for it in later):
            wrong.append(f"the tagged i{turn} was closed")
        if wrong:
            return wrong
        head["pu"] = 1.0
        cluster.must("lift stop")
    return False


main(story)
