"""Devices may run once the voltage has been under a ceiling for 10 s. While their gateways are paused for 2 s, it is far
over for one reading, and the ceiling is lowered a little. An ended timer forgives any dip from before the new plan came
to its gateway, though the old plan had this one too. So the devices get full power as soon as the gateways resume.

--without: the ceiling is left alone.
"""

import signal
import time

from rig.grids.network import Network
from rig.story import WITHOUT, main, needs, now

PROGRAM = """table bus(id; controller) at controller.
fact ceiling(; pu: number) everywhere.
input voltage(bus; pu: number) at bus.
output limit(bus; kw: number) at bus take max.
failsafe limit(B, 0) if bus(B, _).
fine(B) if bus(B, _), voltage("b0", V), ceiling(Top), V < Top.
limit(B, 0) if bus(B, _).
limit(B, 10) if fine(B) for 10 s.
"""
COUNT = 6


def story(poletop):
    cluster = Network(
        poletop, {f"s{n}": "a,substation" for n in range(3)} | {f"p{n}": "a,pole" for n in range(2)}, "standard"
    )
    buses, spikes, record = [f"bus/b{n}" for n in range(COUNT)], [], cluster.record
    cluster.init(bus=["id,controller", *(f"b{n},p{n % 2}" for n in range(COUNT))], ceiling=["pu", "1.05"])
    cluster.start(*cluster.controllers, *buses)
    cluster.equip(buses[0], buses[:1], lambda: {(buses[0], "voltage"): {"pu": spikes.pop() if spikes else 1.0}})
    for bus in buses[1:]:
        cluster.equip(bus, [bus], dict)
    cluster.deploy(PROGRAM)
    needs(lambda: all(record.computed(it) == 10 for it in buses), "the timers' ends")
    time.sleep(0.3)
    cluster.send(signal.SIGSTOP, *buses[1:])
    paused = now()
    spikes.append(1.2)
    if not WITHOUT:
        cluster.must("put ceiling pu=1.04")
    time.sleep(max(0, paused + 2 - now()))
    cluster.send(signal.SIGCONT, *buses[1:])
    time.sleep(5)
    return [
        f"{bus} got full power {raised[0] - paused:.1f} s after the over-voltage"
        for bus in buses
        if (raised := [it["at"] for it in record.of(bus) if it["at"] > paused + 1 and it["value"] == 10])
    ]


main(story)
