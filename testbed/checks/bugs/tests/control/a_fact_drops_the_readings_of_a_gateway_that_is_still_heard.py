"""A gateway can send and cannot receive. Its readings go on arriving, and its over-voltage rightly keeps its feeder
cut. An operator then saves an unrelated fact for that feeder. The new plan takes the gateway for dead, though the
old plan hears it all the while. The other inverters are released to full power, with the source `rule`, where
docs/gateway.md promises the fail-safe.

--without: no fact is saved.
"""

import time

from rig.grids.network import Network
from rig.story import WITHOUT, main, needs, now

PROGRAM = """table feeder(id; controller) at controller.
table bus(id; feeder, controller) at controller.
fact rating(feeder; kw: number) at feeder.
input voltage(bus; pu: number) at bus optional.
output limit(bus; kw: number) at bus take min.
failsafe limit(B, 1) if bus(B, _, _).
peak(F, max V) if voltage(B, V), bus(B, F, _).
limit(B, Kw) if bus(B, F, _), rating(F, Kw), peak(F, _).
limit(B, 2) if bus(B, F, _), peak(F, V), V > 1.05.
"""


def story(poletop):
    cluster = Network(
        poletop, {f"s{n}": "a,substation" for n in range(3)} | {f"p{n}": "a,pole" for n in range(3)}, "clean"
    )
    deaf, *others = buses = [f"bus/b{n}" for n in range(4)]
    cluster.init(
        feeder=["id,controller", "f,p0"],
        bus=["id,feeder,controller", *(f"b{n},f,p{n % 3}" for n in range(4))],
        rating=["feeder,kw", "f,10"],
    )
    cluster.start(*cluster.controllers, *buses)
    pu = dict.fromkeys(buses, 1.0)
    for bus in buses:
        cluster.equip(bus, [bus], lambda bus=bus: {(bus, "voltage"): {"pu": pu[bus]}})
    cluster.deploy(PROGRAM)

    def held():
        return {cluster.record.state(bus, "limit") for bus in others}

    needs(lambda: held() == {(10, "rule")}, "control")
    time.sleep(3)
    cluster.cut(list(cluster.controllers), [deaf], both_ways=False)
    time.sleep(5)
    pu[deaf] = 1.08
    needs(lambda: held() == {(2, "rule")}, "the cut, on the deaf gateway's word", 5)
    print("b0 has heard nothing for 5 s. It reports 1.08 pu, and the others are cut:", held())
    time.sleep(2)
    if not WITHOUT:
        print(cluster.must("put rating feeder=f kw=11").strip())
    saved, seen = now(), set()
    for after in (2, 5, 8, 12, 16, 20):
        time.sleep(saved + after - now())
        print(f"{after:3} s later b0 still reports 1.08 pu, and the others have", held())
        seen |= held()
    return any(source == "rule" and kw > 2 for kw, source in seen)


main(story)
