"""A data logger lost its inverter while that made nothing, and goes on answering with the last values. It keeps what it is
written, and passes nothing on. `status` says that its registers stand still, and yet the stop is confirmed, while the
inverter has no limit. With --without the logger still reaches its inverter.
"""

from time import sleep

from rig.equipment import Client
from rig.grids.street import STREET, street
from rig.modbus import StrictDevice
from rig.story import WITHOUT, main, needs
from rig.sunspec import Inverter

PROGRAM = (
    STREET
    + """input power(inverter; kw: number) at inverter.
failsafe limit(I, R) if inverter(I, _, R).
limit(I, R) if inverter(I, _, R), power(I, _).
"""
)


class Logged(Inverter):
    cache = None

    def lose_the_inverter(self):
        self.cache = StrictDevice(self.registers | {self.at[103] + 12: 0})

    def read(self, address, count):
        return (self.cache or super()).read(address, count)

    def write(self, address, words):
        (self.cache or super()).write(address, words)


def story(poletop):
    c, inverter = street(poletop, 1), Logged()
    c.wire("bus/b1", inverter.entry("i1"))
    Client(c, "bus/b1", {("bus/b1", "voltage"): {"pu": 1}})
    c.start(*c.controllers, "bus/b1")
    c.deploy(PROGRAM)
    needs(lambda: c.rows("limit") == {"i1": [5, "rule"]}, "control", gap=0.3)
    if not WITHOUT:
        inverter.lose_the_inverter()
        needs(lambda: "stand still" in c.run("status").said, "the frozen registers", gap=0.3)
    sleep(5)
    c.show("status")
    is_confirmed = c.show("stop --reason fire").returncode == 0
    return is_confirmed and inverter.limit_kw() > 0 and f"the stop is confirmed at a limit of {inverter.limit_kw()} kW"


main(story)
