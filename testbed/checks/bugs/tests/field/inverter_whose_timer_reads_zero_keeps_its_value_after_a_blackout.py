"""An inverter's timer always reads 0. Its gateway dies at a computed 4 kW, `limit` is declared `hold`, and the
controllers restart. The gateway returns, takes the 4 kW for a value that was meant to stay, and never writes the
fail-safe of 1 kW that the ended lease calls for.

--without: the controllers do not restart.
"""

from math import inf

from rig.grids.yard import Yard
from rig.story import WITHOUT, main, needs, until
from rig.sunspec import Inverter

READS = """table bus(id; controller) at controller.
table inverter(id; bus, rated_kw: number) at bus.
input power(inverter; kw: number) at inverter.
"""
LEASED = """output limit(inverter; kw: number) at inverter.
failsafe limit(I, 1) if inverter(I, _, _).
limit(I, 4) if inverter(I, _, _).
"""
HELD = """output limit(inverter; kw: number) at inverter hold.
limit(I, 0) if power(I, P), P > 50.
"""


class TimerReadsZero(Inverter):
    def write(self, address, words):
        super().write(address, words)
        self.registers[self.timer], self.reverts_at = 0, inf


def story(poletop):
    inverter = TimerReadsZero(103)
    yard = Yard(poletop, {"pv1": inverter.entry("pv1")}, READS + LEASED)
    needs(lambda: inverter.limit_kw() == 4, "control")
    yard.kill("bus/pv1")
    yard.deploy(READS + HELD, "")
    if not WITHOUT:
        yard.kill(*yard.controllers)
        yard.start(*yard.controllers)
        yard.await_leader()
    yard.start("bus/pv1")
    needs(lambda: yard.row("power", "pv1"), "the gateway's return")
    return not until(lambda: inverter.limit_kw() == 1, 15) and f"the inverter still has {inverter.limit_kw()} kW"


main(story)
