"""A SunSpec inverter of 5 kW at 230 V. Offsets are those of the published models, from the register after a model's length."""
from collections.abc import Collection, Sequence
from math import inf

from .bench import now
from .modbus import Device, Refusal

BASE, NOMINAL_V = 40000, 230
ABSENT, ABSENT_SIGNED = 0xFFFF, 0x8000


def _model(length: int, signed: Collection[int], points: dict[int, int]) -> list[int]:
    return [points.get(at, ABSENT_SIGNED if at in signed else ABSENT) for at in range(length)]


def _models(kind: int) -> dict[int, list[int]]:
    if kind == 701:
        signed = {*range(8, 13), *range(33, 44), *range(62, 67), *range(85, 90), *range(111, 121)}
        return {701: _model(153, signed, {0: 2, 1: 1, 2: 3, 3: 1, 8: 3000, 111: -2, 112: -1, 114: 0}),
                702: _model(50, range(43, 50), {0: 5000, 24: 5000, 43: 0}),
                704: _model(65, {22, 24, 26, 27, 36, 38, 40, 41, *range(51, 57)}, {12: 0, 13: 10000, **dict.fromkeys(range(14, 20), 0), 52: -2})}
    return {kind: _model(50, {4, 11, 12, 13, *range(15, 22), 24, 26, *range(28, 36)}, {4: -2, 11: -1, 12: 3000, 13: 0, 14: 5000, 15: -2, 36: 4}),
            120: _model(26, {2, *range(4, 10), *range(11, 17), 18, 20, 22, 24}, {0: 4, 1: 5000, 2: 0}),
            121: _model(30, {2, *range(6, 10), *range(11, 15), *range(20, 30)}, {0: 5000, 20: 0}),
            122: _model(44, {27, 28, 30, 43}, {0: 7, 29: 4000, 30: 0}),
            123: _model(24, {8, 13, 14, 15, 21, 22, 23}, {2: 1, 3: 10000, 4: 0, 5: 0, 6: 0, 7: 0, 21: -2})}


class Inverter(Device):
    """`kind` is its model of measurements: 101, 102, 103 or 701. Its reversion timer runs."""

    def __init__(self, kind: int = 103, pu: Sequence[float] = (1, 1, 1)) -> None:
        super().__init__()
        self.kind, self.pu = kind, pu
        self.period, self.frozen_at = 0.05, inf  # how often it measures, and when it last will
        self.offset = 0.0  # how late its measurements are just now
        self.measured, self.reverts_at = 0.0, inf
        self.forced: dict[int, int] = {}  # what some points of its measurements show, whatever is true
        self.at: dict[int, int] = {}
        words = [0x5375, 0x6E53]
        for number, body in ({1: [0x4142] + [0] * 65} | _models(kind)).items():
            self.at[number] = BASE + len(words) + 2
            words += [number, len(body), *body]
        self.registers = dict(enumerate([*words, 0xFFFF, 0], BASE))
        control = self.at[704 if kind == 701 else 123]
        self.switch, self.value, self.timer = (control + n for n in ((12, 13, 17) if kind == 701 else (7, 3, 5)))

    def percent(self) -> float:
        """The limit in force."""
        self._revert()
        return self.registers[self.value] / 100 if self.registers[self.switch] == 1 else 100

    def read(self, address: int, count: int) -> Sequence[int]:
        if address not in self.registers or address + count - 1 not in self.registers:
            raise Refusal(2)
        self._revert()
        self._measure()
        forced = {self.at[self.kind] + offset: word for offset, word in self.forced.items()}
        return [forced.get(at, self.registers[at]) for at in range(address, address + count)]

    def write(self, address: int, words: Sequence[int]) -> None:
        self._revert()
        super().write(address, words)
        if {self.switch, self.timer} & set(range(address, address + len(words))):
            self.reverts_at = now() + (self.registers[self.timer] or inf)

    def _revert(self) -> None:
        if now() > self.reverts_at:
            self.reverts_at = inf
            if self.kind == 701:
                self.registers[self.switch], self.registers[self.value] = self.registers[self.value + 2], self.registers[self.value + 1]
            else:
                self.registers[self.switch] = 0

    def _measure(self) -> None:
        count = int((min(now(), self.frozen_at) - self.offset) / self.period)
        if count * self.period > self.measured:
            self.measured = count * self.period
            volts = [round(pu * NOMINAL_V * 10) for pu in self.pu] + [ABSENT] * 2
            if self.kind == 701:
                points = {12: 100 + count % 997, 14: round(sum(self.pu) / len(self.pu) * NOMINAL_V * 10), 45: volts[0], 68: volts[1], 91: volts[2]}
            else:
                points = {0: 100 + count % 997, 8: volts[0], 9: volts[1], 10: volts[2]}
            self.registers.update({self.at[self.kind] + offset: word for offset, word in points.items()})
