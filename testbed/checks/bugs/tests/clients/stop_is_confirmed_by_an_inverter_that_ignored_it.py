"""Inverters acknowledge a write and keep their old limit, as in local mode, or hold a least limit of their own.
`poletop stop` says that they have confirmed the stop. With --without they all obey.
"""

from time import sleep

from rig.equipment import Client
from rig.grids.street import STREET, street
from rig.modbus import Device, mapped
from rig.story import WITHOUT, main, needs
from rig.sunspec import Inverter

PROGRAM = (
    STREET
    + """failsafe limit(I, R) if inverter(I, _, R).
limit(I, R) if inverter(I, B, R), voltage(B, _).
"""
)
MAP = "[output.limit]\naddress = 0\nscale = 0.001"


def story(poletop):
    c = street(poletop, 4)
    old, new, floored, plain = Inverter(103), Inverter(701), Inverter(103), Device()
    for n, inverter in enumerate((old, new, floored), 1):
        c.wire(f"bus/b{n}", inverter.entry(f"i{n}", f"b{n}"))
    c.wire("bus/b4", mapped("i4", plain.place, MAP))
    Client(c, "bus/b4", {("bus/b4", "voltage"): {"pu": 1}})
    c.start(*c.controllers, *(f"bus/b{n}" for n in (1, 2, 3, 4)))
    c.deploy(PROGRAM)
    limits = lambda: {
        "i1": old.limit_kw(),
        "i2": new.limit_kw(),
        "i3": floored.limit_kw(),
        "i4": plain.registers.get(0, 0) / 1000,
    }
    wrong = []
    for _round in range(3):
        old.ignores = new.ignores = plain.ignores = False
        needs(
            lambda: list(c.rows("limit").values()) == [[5, "rule"]] * 4 and set(limits().values()) == {5},
            "control",
            gap=0.3,
        )
        sleep(3)
        if not WITHOUT:
            old.ignores = new.ignores = plain.ignores = True
            floored.least_percent = 20
        sleep(1)
        said = c.ask("stop --reason test", "operate")["confirmations"]
        sleep(0.5)
        has = limits()
        again = lambda seconds: (
            sleep(seconds) or c.ask("overrides stop")["overrides"][0]["confirmations"]["unconfirmed"]
        )
        print(
            f"stop: {said}; the inverters' registers: {has}; named by `overrides stop` after 4 s: {again(3.5)}, and after 8 s: {again(4)}"
        )
        false = {name: kw for name, kw in has.items() if kw > 0 and f"inverter/{name}" not in said["unconfirmed"]}
        if false:
            wrong.append(
                f"`stop` said that {said['confirmed']} of {said['devices']} have confirmed it, and these never had 0 kW: {false}"
            )
        c.must("lift stop", "operate")
    return wrong


main(story)
