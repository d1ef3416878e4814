"""SunSpec inverters. Offsets count from the register after a model's length."""

from collections.abc import Container, Mapping, Sequence
from math import inf
from types import MappingProxyType

from .modbus import StrictDevice
from .waiting import now

NO_U16, NO_I16 = 0xFFFF, 0x8000
Points = Mapping[int, int]
Models = dict[int, list[int]]
SAME: Points = MappingProxyType({})


def body(length: int, signed: Container[int], points: Points) -> list[int]:
    """A model in which only `points` are implemented. `signed` has the offsets of int16s and scale factors."""
    return [points.get(at, NO_I16 if at in signed else NO_U16) & 0xFFFF for at in range(length)]


def measurements(changes: Points = SAME) -> list[int]:
    points = {0: 100, 4: -2, 8: 2300, 9: 2300, 10: 2300, 11: -1, 12: 1000, 13: 0, 14: 5000, 15: -2}
    points |= {22: 7, 23: 7, 24: 0, 36: 4}
    return body(50, {4, 11, 12, 13, *range(15, 22), 24, 26, *range(28, 36)}, {**points, **changes})


def controls(changes: Points = SAME) -> list[int]:
    """Model 123, switched off, with WMaxLimPct (offset 3) in hundredths of a percent."""
    return body(24, {8, 13, 14, 15, 21, 22, 23}, {2: 1, 3: 10000, 4: 0, 5: 0, 6: 0, 7: 0, 21: -2, **changes})


def controls_704(changes: Points = SAME) -> list[int]:
    """WMaxLimPct is at offset 13, in hundredths of a percent."""
    points = dict.fromkeys([*range(12, 20), 23, 25, 37, 39], 0) | {13: 10000, 52: -2}
    return body(65, {22, 24, 26, 27, 36, 38, 40, 41, *range(51, 57)}, {**points, **changes})


def older(changes: Models | None = None) -> Models:
    nameplate = body(26, {2, *range(4, 10), *range(11, 17), 18, 20, 22, 24}, {0: 4, 1: 5000, 2: 0})
    settings = body(30, {2, *range(6, 10), *range(11, 15), *range(20, 30)}, {0: 5000, 20: 0})
    return {103: measurements(), 120: nameplate, 121: settings, 123: controls()} | (changes or {})


def newer(changes: Models | None = None) -> Models:
    signed = {*range(8, 13), *range(33, 44), *range(62, 67), *range(85, 90), *range(111, 121)}
    points = {0: 2, 1: 1, 2: 3, 3: 1, 8: 1000, 12: 100, 111: -2, 112: -1, 114: 0} | dict.fromkeys(
        (14, 45, 68, 91), 2300
    )
    capacity = body(50, range(43, 50), {0: 5000, 24: 5000, 43: 0})
    return {701: body(153, signed, points), 702: capacity, 704: controls_704()} | (changes or {})


def plain(kind: int) -> Models:
    """The models of a 103 or a 701 that counts no energy, and takes only a limit."""
    if kind == 701:
        return newer({704: controls_704(dict.fromkeys((23, 25, 37, 39), NO_U16))})
    status = body(44, {27, 28, 30, 43}, {0: 7, 29: 4000, 30: 0})
    return dict(sorted(older({103: measurements({22: NO_U16, 23: NO_U16, 24: NO_I16}), 122: status}).items()))


class SunSpec(StrictDevice):
    """It makes 1 kW of its 5 at 230 V, and its current flickers. It is indexed by model and offset."""

    def __init__(self, models: Models) -> None:
        words = [0x5375, 0x6E53]
        self.at: dict[int, int] = {}
        for number, model in ({1: [0x4142] + [0] * 65} | models).items():
            self.at[number] = 40000 + len(words) + 2
            words += [number, len(model), *model]
        control, offsets = (704, (12, 13, 17)) if 704 in models else (123, (7, 3, 5))
        self.switch, self.value, self.timer = (self.at[control] + it for it in offsets)
        super().__init__(dict(enumerate([*words, 0xFFFF, 0], 40000)))

    def __getitem__(self, point: tuple[int, int]) -> int:
        return self.registers[self.at[point[0]] + point[1]]

    def __setitem__(self, point: tuple[int, int], word: int) -> None:
        self.registers[self.at[point[0]] + point[1]] = word & 0xFFFF

    def covers(self, address: int, count: int, model: int, offset: int) -> bool:
        return address <= self.at[model] + offset < address + count

    def percent(self) -> float:
        """The limit in force."""
        return self.registers[self.value] / 100 if self.registers[self.switch] == 1 else 100

    def read(self, address: int, count: int) -> list[int]:
        self.measure()
        return super().read(address, count)

    def measure(self) -> None:
        for model, offset in (103, 0), (701, 12):
            if model in self.at:
                self[model, offset] = 100 + int(now() * 20) % 997

    def entry(self, inverter: str, bus: str | None = None, serial: str = "") -> str:
        """Its entry in `gateway.toml`."""
        place = f'serial = "{serial}"\nbaud = 115200' if serial else self.place
        voltage = f'voltage_for = "bus/{bus}"\n' if bus else ""
        return f'[[sunspec]]\ndevice = "inverter/{inverter}"\n{place}\nnominal_v = 230\n{voltage}'


class Reverting(SunSpec):
    """Its reversion timer runs. `kind` is its model of measurements."""

    reading_functions = (3, 4)

    def __init__(self, kind: int, models: Models) -> None:
        self.kind, self.reverts_at = kind, inf
        super().__init__(models)

    def percent(self) -> float:
        self._revert()
        return super().percent()

    def read(self, address: int, count: int) -> list[int]:
        self._revert()
        return super().read(address, count)

    def write(self, address: int, words: Sequence[int]) -> None:
        self._revert()
        super().write(address, words)
        if {self.switch, self.timer} & set(range(address, address + len(words))):
            self.reverts_at = now() + (self.registers[self.timer] or inf)

    def _revert(self) -> None:
        if now() > self.reverts_at:
            self.reverts_at = inf
            if self.kind == 701:
                self[704, 12], self[704, 13] = self[704, 15], self[704, 14]
            else:
                self[123, 7] = 0


class Inverter(Reverting):
    """It has 4 kW of sun, and its power follows its limit. `kind` is 103 or 701."""

    def __init__(self, kind: int = 103, pu: float = 1.0, models: Models | None = None) -> None:
        self.pu, self.least_percent = pu, 0
        super().__init__(kind, models or plain(kind))

    def limit_kw(self) -> float:
        return self.percent() / 20

    def measure(self) -> None:
        power, voltages = (8, [14, 45, 68, 91]) if self.kind == 701 else (12, [8, 9, 10])
        self[self.kind, power] = round(1000 * min(4, self.limit_kw()))
        for offset in voltages:
            self[self.kind, offset] = round(self.pu * 2300)
        super().measure()

    def write(self, address: int, words: Sequence[int]) -> None:
        super().write(address, words)
        self.registers[self.value] = max(self.registers[self.value], 100 * self.least_percent)
