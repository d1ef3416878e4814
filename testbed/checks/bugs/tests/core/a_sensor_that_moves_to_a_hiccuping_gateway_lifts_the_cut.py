"""A meter's `optional` reading of 1.1 pu holds its feeder at 0. It is wired to two gateways, and both get every reading. A `grid put` moves it from one
to the other just as the new one is paused for 0.9 s. The old one runs throughout, and its hosts go on hearing the over-voltage under the old plan.

Right: the other inverters stay at 0, as they do through such a pause of the meter's gateway at any other time. Outputs "do not simply do without"
a living gateway's `optional` readings (docs/gateway.md), and move to a new plan only once that covers as much as the old.
Wrong: both plans lack the paused gateway, which costs the old one nothing. Only their counts of missing gateways are compared, so the new plan's
answer is taken at once, and every other inverter gets full power by rule, for 0.05 to 0.5 s.

--without: each pause comes 4 s after the move.
"""

import time

from common import told
from rig.grids.network import Network
from rig.story import WITHOUT, main, needs, now

PROGRAM = """table feeder(id; controller) at controller.
table bus(id; feeder, controller) at controller.
table inverter(id; bus) at bus.
table meter(id; bus) at bus.
input voltage(bus; pu: number) at bus optional.
input volts(meter; pu: number) at meter optional.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
peak(F, max V) if voltage(B, V), bus(B, F, _).
peak(F, max V) if volts(M, V), meter(M, B), bus(B, F, _).
limit(I, 10) if inverter(I, B), bus(B, F, _), peak(F, V), V <= 1.05.
limit(I, 0) if inverter(I, B), bus(B, F, _), peak(F, V), V > 1.05.
"""
BUSES, INVERTERS = [f"bus/b{n}" for n in range(4)], [f"inverter/i{n}" for n in range(4)]


def story(poletop):
    cluster = Network(poletop, {f"s{n}": "a,substation" for n in range(3)} | {f"p{n}": "a,pole" for n in range(3)}, "standard")
    cluster.init(
        feeder=["id,controller", "f,p0"],
        bus=["id,feeder,controller", *(f"b{n},f,p{n % 3}" for n in range(4))],
        inverter=["id,bus", *(f"i{n},b{n}" for n in range(4))],
        meter=["id,bus", "m,b0"],
    )
    cluster.start(*cluster.controllers, *BUSES)
    for bus, inverter in zip(BUSES, INVERTERS, strict=False):
        cluster.equip(bus, [bus, inverter, "meter/m"], lambda bus=bus: {(bus, "voltage"): {"pu": 1.0}, ("meter/m", "volts"): {"pu": 1.1}})
    cluster.deploy(PROGRAM)
    for n in [1, 2, 3, 0, 1, 2, 3, 0, 1, 2]:
        needs(lambda: all(cluster.record.state(it) == (0, "rule") for it in INVERTERS), "the cut")
        began = now()
        if WITHOUT:
            cluster.must(f"grid put meter id=m bus=b{n}")
            time.sleep(4)
        paused = now()
        cluster.pause(BUSES[n])
        if not WITHOUT:
            cluster.must(f"grid put meter id=m bus=b{n}")
        time.sleep(max(0, paused + 0.9 - now()))
        cluster.resume(BUSES[n])
        length = now() - paused
        time.sleep(3)
        lifted = {}
        for it in INVERTERS:
            writes = told(cluster.record, it, "limit", began, paused)
            if any(kw == 10 for _, kw, *_ in writes):
                lifted[it] = writes
        if lifted and length < 1:
            print("written (s after the pause began, kW, source, revision):", lifted)
            return f"a pause of {length:.2f} s at the meter's new gateway gave {len(lifted)} inverters full power by rule, at 1.1 pu"
    return None


main(story)
