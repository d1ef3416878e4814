"""A model 123 inverter refuses any limit under 5%. The rules hold it at 2 of its 5 kW. Under the stop its fail-safe is 0 too, so
its gateway writes it nothing that it takes, its timer ends, and it goes to full power until the stop is lifted.
With --without it takes a limit of 0.
"""

from time import sleep

from rig.equipment import Client
from rig.grids.street import STREET, street
from rig.modbus import Refusal
from rig.story import WITHOUT, main, needs
from rig.sunspec import Inverter

PROGRAM = (
    STREET
    + """failsafe limit(I, 1.5) if inverter(I, _, _).
limit(I, 2) if inverter(I, B, _), voltage(B, _).
"""
)


class Floored(Inverter):
    def write(self, address, words):
        if dict(enumerate(words, address)).get(self.value, 500) < 500 and not WITHOUT:
            raise Refusal(3)
        super().write(address, words)


def story(poletop):
    c, inverter = street(poletop, 1), Floored()
    c.wire("bus/b1", inverter.entry("i1"))
    Client(c, "bus/b1", {("bus/b1", "voltage"): {"pu": 1}})
    c.start(*c.controllers, "bus/b1")
    c.deploy(PROGRAM)
    needs(lambda: inverter.limit_kw() == 2, "control")
    c.show("stop --reason fire")
    sleep(10)
    return inverter.limit_kw() > 2 and f"the stop has raised its limit from 2 to {inverter.limit_kw()} kW"


main(story)
