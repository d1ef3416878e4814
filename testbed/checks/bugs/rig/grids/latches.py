"""Three buses whose inverters each have a `kept` latch. Things happen at the first."""

from time import sleep

from ..story import needs
from .three_buses import ThreeBuses

LATCH = """state trip(inverter; x: 0..1 starts 0) at inverter kept.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
next trip(I, 1) if inverter(I, B), voltage(B, V), V > 1.1.
next trip(I, 0) if inverter(I, B), voltage(B, V), V < 0.9.
limit(I, 5 - 5 * X) if trip(I, X).
"""


class Latches(ThreeBuses):
    def __init__(self, poletop: str, program: str = LATCH, limit: int = 5) -> None:
        super().__init__(poletop, program, [1.0] * 3)
        self.await_limit(limit)
        sleep(2)

    def await_limit(self, limit: int) -> None:
        needs(lambda: self.record.computed("inverter/i0") == limit, f"a limit of {limit}")

    def drive(self, pu: float, limit: int, then_s: float = 2) -> None:
        """Holds the voltage there until the inverter has that limit."""
        self.pu[0] = pu
        self.await_limit(limit)
        self.pu[0] = 1.0
        sleep(then_s)

    def lifts_at_a_start(self, why_not: str) -> list[str]:
        self.start("bus/b0")
        sleep(8)
        needs(lambda: self.record.computed("inverter/i0") is not None, "control again")
        return [f"{why_not}, and i0 has 5 kW by rule"] * (self.record.computed("inverter/i0") == 5)
