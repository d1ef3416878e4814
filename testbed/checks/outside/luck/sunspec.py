"""A SunSpec inverter that makes 3 kW, and measures at a pace of its own."""
from collections.abc import Sequence
from math import inf

from rig.sunspec import NO_U16, Reverting, plain

from .bench import now

NOMINAL_V = 230


class Inverter(Reverting):
    """`kind` is its model of measurements: 101, 102, 103 or 701."""

    def __init__(self, kind: int = 103, pu: Sequence[float] = (1, 1, 1)) -> None:
        super().__init__(kind, {kind if number == 103 else number: model for number, model in plain(kind).items()})
        self[kind, 8 if kind == 701 else 12] = 3000
        self.pu, self.hangs_up = pu, False
        self.period, self.frozen_at = 0.05, inf  # how often it measures, and when it last will
        self.offset = 0.0  # how late its measurements are just now
        self.measured = 0.0
        self.forced: dict[int, int] = {}  # what some points of its measurements show, whatever is true

    def read(self, address: int, count: int) -> list[int]:
        words = super().read(address, count)
        return [self.forced.get(at - self.at[self.kind], word) for at, word in enumerate(words, address)]

    def measure(self) -> None:
        count = int((min(now(), self.frozen_at) - self.offset) / self.period)
        if count * self.period > self.measured:
            self.measured = count * self.period
            volts = [round(pu * NOMINAL_V * 10) for pu in self.pu] + [NO_U16] * 2
            if self.kind == 701:
                points = {12: 100 + count % 997, 14: round(sum(self.pu) / len(self.pu) * NOMINAL_V * 10), 45: volts[0], 68: volts[1], 91: volts[2]}
            else:
                points = {0: 100 + count % 997, 8: volts[0], 9: volts[1], 10: volts[2]}
            self.registers.update({self.at[self.kind] + offset: word for offset, word in points.items()})
