"""A dead inverter's entry is taken out of gateway.toml. Its address is later given to another inverter of the grid,
which an override holds at 0. When that is switched on, it is also written the old entry's fail-safe of 5 kW. With
--without both edits are made at once.
"""

from time import sleep

from rig.equipment import Client
from rig.grids.street import STREET, Street
from rig.modbus import Device, mapped
from rig.story import WITHOUT, main, needs, now
from rig.sunspec import Inverter

PROGRAM = (
    STREET
    + """failsafe limit(I, R) if inverter(I, _, R).
limit(I, 2) if inverter(I, B, _), voltage(B, _).
"""
)
MAP = "[output.limit]\naddress = 0\nscale = 0.001\n"


def story(poletop):
    numbers = (1, 2, 3)
    c = Street(
        poletop,
        feeder=["id,controller", "f1,s1"],
        bus=["id,feeder,controller", *(f"b{n},f1,p1" for n in numbers)],
        inverter=["id,bus,rated_kw", *(f"{age}{n},b{n},5" for n in numbers for age in ("old", "new"))],
    )
    devices = {1: Inverter(701), 2: Device(), 3: Device()}
    kinds = {1: "SunSpec", 2: "a register map", 3: "a map with read_back = false"}
    entry = lambda n, age: (
        devices[1].entry(f"{age}1")
        if n == 1
        else mapped(f"{age}{n}", devices[n].place, MAP + "read_back = false" * (n == 3))
    )
    limit = lambda n: devices[1].limit_kw() if n == 1 else devices[n].registers.get(0, 0) / 1000
    for n in numbers:
        c.wire(f"bus/b{n}", entry(n, "old"))
        Client(c, f"bus/b{n}", {(f"bus/b{n}", "voltage"): {"pu": 1}})
    c.start(*c.controllers, *(f"bus/b{n}" for n in numbers))
    c.deploy(PROGRAM)
    needs(lambda: [limit(n) for n in numbers] == [2] * 3, "control")
    c.must("override wo limit --at-most 0 --on inverter/new1 inverter/new2 inverter/new3 --reason commissioning")
    for device in devices.values():
        device.is_on = False
    sleep(3)
    if not WITHOUT:
        for n in numbers:
            c.wire(f"bus/b{n}", "")
        sleep(10)
    for n in numbers:
        c.wire(f"bus/b{n}", entry(n, "new"))
    sleep(10)
    back = now()
    for device in devices.values():
        device.is_on = True
    above, last = dict.fromkeys(numbers, 0), now()
    while now() < back + 20:
        sleep(0.01)
        step, last = now() - last, now()
        for n in numbers:
            above[n] += step * (limit(n) == 5 and any(at > back for at, _, _ in devices[n].writes))
    wrong = []
    for n, device in devices.items():
        register, unit = (device.value, 2000) if n == 1 else (0, 1000)
        written = [
            (round(at - back, 2), word / unit) for at, where, word in device.writes if at > back and where == register
        ]
        print(f"{kinds[n]}: written (s, kW) {written}; at 5 kW for {above[n]:.1f} s")
        if any(kw for _, kw in written):
            wrong.append(
                f"{kinds[n]}: an inverter that is overridden to 0 was written 5 kW, and had that for {above[n]:.1f} s"
            )
    return wrong


main(story)
