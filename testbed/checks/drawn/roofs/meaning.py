"""What a gateway means a home to have, by the documents. All limits are in watts.

A home goes by the name of its certificate, whatever the grid calls it.
"""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field, replace
from math import inf

EXPORT, GENERATION = "export_limit", "limit"
NOMINAL_V, NORMAL_V, HIGH_V = 240, 240, 260


@dataclass(frozen=True)
class Row:
    start: int
    end: int
    watts: int


@dataclass(frozen=True)
class Program:
    lease_s: int
    failsafes: Mapping[str, int]
    # A rule for every home, for some outputs.
    usual: Mapping[str, int]
    # Of exports, at an over-voltage.
    cut: int
    # "none", "always", or "measured": only at a home that has a voltage.
    follows_rows: str

    def text(self) -> str:
        lines = [
            f"lease {self.lease_s} s.",
            "table home(id; controller) at controller.",
            "input voltage(home; pu: number) at home optional fresh 30 min.",
            "fact order(home; kw: number) at home.",
        ]
        for output, watts in self.failsafes.items():
            lines.append(f"output {output}(home; kw: number) at home take min stop 0.")
            lines.append(f"failsafe {output}(H, {watts / 1000}) if home(H, _).")
            lines.append(f"{output}(H, Kw) if order(H, Kw).")
        lines += [f"{output}(H, {watts / 1000}) if home(H, _)." for output, watts in self.usual.items()]
        lines.append(f"{EXPORT}(H, {self.cut / 1000}) if voltage(H, V), V > 1.05.")
        if self.follows_rows != "none":
            lines.append(f"schedule envelope(home; {EXPORT}: number) at home optional.")
            lines.append(f"{EXPORT}(H, Kw) if envelope(H, Kw){', voltage(H, _)' * (self.follows_rows == 'measured')}.")
        return "\n".join(lines)


@dataclass(frozen=True)
class Home:
    id: str
    gateway: str
    client: str
    stagger_s: int
    has_a_voltage: bool
    is_shut_out: bool = False
    order: int | None = None
    # An override of its exports.
    at_most: int | None = None
    rows: tuple[Row, ...] = ()

    def row_at(self, at: float) -> Row | None:
        return next((row for row in self.rows if row.start <= at < row.end), None)

    def rows_without(self, start: int, end: int) -> tuple[Row, ...]:
        parts = [(replace(it, end=min(it.end, start)), replace(it, start=max(it.start, end))) for it in self.rows]
        return tuple(part for pair in parts for part in pair if part.start < part.end)


def least(limits: Iterable[float | None]) -> float:
    return min((it for it in limits if it is not None), default=inf)


@dataclass(frozen=True)
class Saved:
    """All that the keepers have, at one revision."""

    program: Program
    homes: Mapping[str, Home] = field(default_factory=dict)
    is_stopped: bool = False

    def with_home(self, name: str, home: Home) -> "Saved":
        return replace(self, homes={**self.homes, name: home})

    def row(self, name: str, output: str, at: float) -> Row | None:
        return self.homes[name].row_at(at) if output == EXPORT and self.program.follows_rows != "none" else None

    def bound(self, name: str, output: str) -> float:
        return least([0 if self.is_stopped else None, self.homes[name].at_most if output == EXPORT else None])

    def failsafe(self, name: str, output: str, at: float | None) -> float:
        """With no time, it is what holds outside any row."""
        row = self.row(name, output, at) if at and self.program.follows_rows == "always" else None
        limits = [
            self.program.failsafes[output],
            self.program.usual.get(output),
            self.homes[name].order,
            row.watts if row else None,
        ]
        return least([*limits, self.bound(name, output)])

    def ruled(self, name: str, output: str, at: float, volts: int | None) -> float | None:
        """`None` if no rule gives a value."""
        row = self.row(name, output, at) if volts or self.program.follows_rows == "always" else None
        cut = self.program.cut if output == EXPORT and volts == HIGH_V else None
        watts = least([self.program.usual.get(output), self.homes[name].order, row.watts if row else None, cut])
        return None if watts == inf else min(watts, self.bound(name, output))

    def published(self, name: str, output: str, at: float) -> float:
        """The bound that a future control puts on that moment."""
        row = self.row(name, output, at)
        return row.watts if row and row.watts < self.failsafe(name, output, None) else inf
