"""An inverter has models 704 and 123, and obeys the lower limit. While it boots it refuses reads of 704 for a moment,
so its gateway settles on 123. Later the gateway is restarted: it leaves its fail-safe of 0 in 123, with no timer,
and the next start uses 704. The inverter stays at 0 for good, and is shown at 3 kW. With --without 704 is there from
the first.
"""

from time import sleep

from rig.grids.street import STREET, street
from rig.modbus import Refusal
from rig.story import WITHOUT, main, needs
from rig.sunspec import Inverter, plain

PROGRAM = (
    STREET
    + """failsafe limit(I, 0) if inverter(I, _, _).
limit(I, 3) if inverter(I, B, _), voltage(B, _).
"""
)


class TwoControls(Inverter):
    def __init__(self):
        self.is_booting = not WITHOUT
        super().__init__(701, models=plain(701) | {123: plain(103)[123]})

    def limit_kw(self):
        old = self.at[123]
        return min(super().limit_kw(), self.registers[old + 3] / 2000 if self.registers[old + 7] == 1 else 5)

    def read(self, address, count):
        if self.is_booting and self.at[704] <= address < self.at[704] + 65:
            raise Refusal(4)
        return super().read(address, count)


def story(poletop):
    c, inverter = street(poletop, 1), TwoControls()
    c.wire("bus/b1", inverter.entry("i1", "b1"))
    c.start(*c.controllers, "bus/b1")
    sleep(1.5)
    inverter.is_booting = False
    c.deploy(PROGRAM)
    needs(lambda: inverter.limit_kw() == 3, "control")
    sleep(6)
    c.stop("bus/b1")
    c.start("bus/b1")
    sleep(20)
    old = inverter.at[123]
    print(
        f"watch: {c.rows('limit')}; the inverter obeys {inverter.limit_kw()} kW; model 123 has percent, timer, switch = {[inverter.registers[old + n] for n in (3, 5, 7)]}"
    )
    return (
        []
        if inverter.limit_kw() == 3
        else [
            f"20 s after the restart the gateway's own old fail-safe holds the inverter at {inverter.limit_kw()} kW, and watch shows {c.rows('limit')['i1']}"
        ]
    )


main(story)
