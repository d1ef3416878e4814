"""The first team's program, and what it and the crews' commands mean each inverter to have."""

from dataclasses import dataclass, field
from math import inf
from random import Random

# Each one's usual feeder, and its backup.
BUSES = {"b0": ("f0", "f1"), "b1": ("f0", "f1"), "b2": ("f1", "f0")}
FEEDERS = ("f0", "f1")
INVERTERS = {"i0": "b0", "i1": "b1", "i2": "b2", "i3": "b2"}
RATED_KW, CURTAILED_KW, FAILSAFE_KW = 10, 3, 1
NORMAL, SAGGING, HIGH, TRIPPING, OUT_OF_RANGE = 1.0, 0.85, 1.08, 1.25, 1.75

FACTS = {
    "tag": "fact tag(inverter) at inverter.",
    "isolated": "fact isolated(bus) at bus.",
    "cap": "fact cap(inverter; kw: 0..10) at inverter.",
    "reset": "fact reset(inverter) at inverter.",
    "fed_from": "fact fed_from(bus; feeder) at bus.",
    "envelope": "schedule envelope(inverter; kw: 0..10) at inverter optional.",
}
TOPOLOGY = "view on(bus, feeder) topology.\n"
ON = "on(B, F) if fed_from(B, F).\non(B, F) if bus(B, F, _), not fed_from(B, _).\n"
PRIVATE = ("on", "peak", "high", "normal", "sagging", "trip")


@dataclass
class First:
    name: str
    lease_s: int
    has_topology: bool
    reads_power: bool
    curtailed_kw: int = CURTAILED_KW

    @classmethod
    def draw(cls, rng: Random) -> "First":
        return cls(rng.choice(["main", "guard", "volt"]), rng.choice([2, 10]), rng.random() < 0.7, rng.random() < 0.5)

    def full(self, relation: str) -> str:
        return f"{self.name}.{relation}"

    def text(self) -> str:
        facts = "\n".join(FACTS.values())
        return f"""{f"program {self.name}." * (self.name != "main")}
lease {self.lease_s} s.
table feeder(id; controller) at controller.
table bus(id; feeder, controller) at controller.
table inverter(id; bus, rated_kw: number) at bus.
{facts}
input voltage(bus; pu: 0.5..1.5) at bus.
{"input power(inverter; kw: number) at inverter optional." * self.reads_power}
output limit(inverter; kw: number) at inverter take min.
state trip(inverter; is: 0..1 starts 0) at inverter kept.
alarm sagging(feeder, pu: number) at feeder.
{TOPOLOGY * self.has_topology}{ON}
peak(F, max V) if voltage(B, V), on(B, F).
high(F) if peak(F, V), V > 1.05.
normal(B) if voltage(B, V), V <= 1.05.
sagging(F, min V) if voltage(B, V), on(B, F), V < 0.95.
next trip(I, 1) if inverter(I, B, _), voltage(B, V), V > 1.2, not reset(I).
next trip(I, 0) if reset(I).
failsafe limit(I, {FAILSAFE_KW}) if inverter(I, _, _).
limit(I, Rated) if inverter(I, B, Rated), on(B, F), peak(F, _).
limit(I, {self.curtailed_kw}) if inverter(I, B, _), on(B, F), high(F).
limit(I, 0) if trip(I, 1).
limit(I, 0) if tag(I).
limit(I, 0) if inverter(I, B, _), isolated(B).
limit(I, Kw) if cap(I, Kw).
limit(I, Kw) if envelope(I, Kw).
"""


@dataclass
class Meaning:
    """`rows` has each fact's and schedule's value, by its key. A voltage of None is a silent sensor."""

    first: First
    rows: dict[str, dict[str, str]] = field(default_factory=lambda: {it: {} for it in FACTS})
    pu: dict[str, float | None] = field(default_factory=lambda: dict.fromkeys(BUSES, NORMAL))
    tripped: set[str] = field(default_factory=set)
    rated: dict[str, int] = field(default_factory=lambda: dict.fromkeys(INVERTERS, RATED_KW))
    # Each override's bound, its row, and the inverters that it has come to cover. The stop's row is empty.
    at_most: dict[str, tuple[int, str, set[str]]] = field(default_factory=dict)
    at_least: dict[str, int] = field(default_factory=dict)

    def feeder(self, bus: str) -> str:
        return self.rows["fed_from"].get(bus, BUSES[bus][0])

    def is_read(self, bus: str) -> bool:
        return self.pu[bus] not in (None, OUT_OF_RANGE)

    def under(self, row: str) -> set[str]:
        feeder = self.feeder if self.first.has_topology else lambda bus: BUSES[bus][0]
        rows = {it: ("", f"inverter/{it}", f"bus/{bus}", f"feeder/{feeder(bus)}") for it, bus in INVERTERS.items()}
        return {it for it in INVERTERS if row in rows[it]}

    def holds(self) -> set[tuple[str, str]]:
        """Each inverter that a crew has at 0, and by what."""
        held = {(it, "tag") for it in self.rows["tag"]}
        held |= {(it, "isolated") for it, bus in INVERTERS.items() if bus in self.rows["isolated"]}
        return held | {(it, name) for name, (kw, _, covered) in self.at_most.items() for it in covered if not kw}

    def limit(self, inverter: str, claim: float = inf) -> float:
        """`claim` is the other program's."""
        bus = INVERTERS[inverter]
        near = [it for it in BUSES if self.feeder(it) == self.feeder(bus)]
        values = [claim, self.rated[inverter], *(FAILSAFE_KW for it in near if not self.is_read(it))]
        values += [self.first.curtailed_kw for it in near if (self.pu[it] or 0) > 1.05]
        values += [0] * (inverter in self.tripped or inverter in self.rows["tag"] or bus in self.rows["isolated"])
        values += [int(self.rows[it].get(inverter, RATED_KW)) for it in ("cap", "envelope")]
        bounds = [kw for kw, _, covered in self.at_most.values() if inverter in covered]
        return min([max(min(values), self.at_least.get(inverter, 0)), *bounds])
