"""Area d is dark. A deploy moves a1, which is alive and reads an `optional` 1.08 pu, to a feeder there. The others
rightly fail safe, since the old plan still hears it. Its link then drops once, for 3.5 s. They get full power for good.

--without: its link does not drop.

--sensor: a1 has no output, and its link does not drop.
"""

import sys
import time

from rig.grids.network import Network
from rig.links import heal
from rig.story import WITHOUT, main, needs

PROGRAM = """table feeder(id; controller) at controller.
table bus(id; feeder, controller) at controller.
table inverter(id; bus) at bus.
input voltage(bus; pu: number) at bus optional.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
peak(max V) if voltage(_, V).
limit(I, 10) if inverter(I, _).
limit(I, 2) if inverter(I, _), peak(V), V > 1.05.
"""


def story(poletop):
    is_sensor = "--sensor" in sys.argv

    def boards(area):
        return {f"{area}s": f"{area},{'substation' if area in 'abc' else 'pole'}", f"{area}p": f"{area},pole"}

    cluster = Network(poletop, {name: row for area in "abcd" for name, row in boards(area).items()})
    buses = {f"{area}{n}": area for area in "abcd" for n in range(2)}
    fitted = [bus for bus in buses if bus != "a1" or not is_sensor]

    def lay_out():
        cluster.init(
            feeder=["id,controller", *(f"{area},{area}p" for area in "abcd")],
            bus=["id,feeder,controller", *(f"{bus},{area},{area}p" for bus, area in buses.items())],
            inverter=["id,bus", *(f"i{bus},{bus}" for bus in fitted)],
        )

    def held():
        return {cluster.record.state(f"inverter/i{bus}") for bus in ("a0", "b0", "b1", "c0", "c1")}

    lay_out()
    cluster.start(*cluster.controllers, *(f"bus/{bus}" for bus in buses))
    for bus in buses:
        readings = {(f"bus/{bus}", "voltage"): {"pu": 1.08 if bus == "a1" else 1}}
        cluster.equip(f"bus/{bus}", [f"bus/{bus}", f"inverter/i{bus}"][: 1 + (bus in fitted)], readings.copy)
    cluster.deploy(PROGRAM)
    needs(lambda: held() == {(2, "rule")}, "the cut")
    time.sleep(2)
    cluster.kill(*boards("d"), "bus/d0", "bus/d1")
    time.sleep(7)
    buses["a1"] = "d"
    lay_out()
    cluster.must("deploy --grid cluster/grid --yes --timeout 30s")
    for after in (4, 8, 12):
        time.sleep(4)
        print(after, "s after the move:", held())
    if not WITHOUT and not is_sensor:
        cluster.cut(["bus/a1"])
        time.sleep(3.5)
        heal()
    for after in (5, 10, 15):
        time.sleep(5)
        print(after, "s later:", held())
    return (10, "rule") in held()


main(story)
