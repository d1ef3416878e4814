"""The four teams' programs. Each deploy draws a new edition of one."""

import zlib
from dataclasses import dataclass
from math import inf
from random import Random

Range = tuple[float, float]

NAMES = ("voltage", "crew", "market", "store")
TABLES = """table feeder(id; controller) at controller.
table bus(id; feeder, controller) at controller.
table inverter(id; bus, rated_kw: number, batch: number) at bus.
fact fed_from(bus; feeder) at bus.
view on(bus, feeder) topology.
on(B, F) if fed_from(B, F).
"""
LIMIT = "output limit(inverter; kw: number) at inverter take min.\n"
TAGS = """fact tag(inverter) at inverter.
fact isolated(bus) at bus.
fact cap(inverter; kw: number) at inverter.
schedule envelope(inverter; kw: 0..5) at inverter optional.
limit(I, Kw) if cap(I, Kw).
limit(I, Kw) if envelope(I, Kw).
"""
WAYS_TO_TAG = (
    "limit(I, 0) if tag(I).\nlimit(I, 0) if inverter(I, B, _, _), isolated(B).\n",
    "off(I) if tag(I).\noff(I) if inverter(I, B, _, _), isolated(B).\nlimit(I, 0) if off(I).\n",
    "free(I) if inverter(I, B, _, _), not tag(I), not isolated(B).\nlimit(I, 0) if inverter(I, _, _, _), not free(I).\n",
)
WAYS_TO_CURTAIL = (
    "high(B) if voltage(B, V), V > 1.05.\n",
    "peak(F, max V) if voltage(B, V), bus(B, F, _).\nhigh(B) if bus(B, F, _), peak(F, V), V > 1.05.\n",
)
# A program claims the inverters whose `batch` is at most this.
LAST_BATCH = {"voltage": 2, "crew": 1, "market": 0}


@dataclass(frozen=True)
class Edition:
    name: str
    lease_s: int
    failsafe_kw: float
    style: int
    reads_tags: bool
    # What follows the declarations of `discharge` and `open`.
    stops: tuple[str, str]

    def text(self) -> str:
        heading = f"program {self.name}{' abstains' * (self.name == 'market')}.\nlease {self.lease_s} s.\n{TABLES}"
        if self.name == "store":
            return heading + self._store()
        claim = f"inverter(I, _, _, Batch), Batch <= {LAST_BATCH[self.name]}"
        return f"{heading}{LIMIT}failsafe limit(I, {self.failsafe_kw}) if {claim}.\n{self._limits()}"

    def stopped(self, output: str) -> Range | None:
        """What a stop allows, by docs/overrides.md."""
        if output == "limit":
            return -inf, 0
        clause, failsafe = (self.stops[0], self.failsafe_kw) if output == "discharge" else (self.stops[1], 1)
        if clause == "stop none":
            return None
        return (float(clause.split()[1]),) * 2 if clause else (0, failsafe)

    def mark(self) -> int:
        """An output that nothing bounds. It shows which `stop` values a gateway has."""
        return zlib.crc32(repr([self.stopped("discharge"), self.stopped("open")]).encode()) % 10**6 + 1

    def _limits(self) -> str:
        rated = "limit(I, Rated) if inverter(I, _, Rated, _).\n"
        if self.name == "crew":
            return rated + (TAGS + WAYS_TO_TAG[self.style % 3]) * self.reads_tags
        if self.name == "market":
            return "fact dispatch(; kw: 0..5) everywhere.\nlimit(I, Kw) if inverter(I, _, _, _), dispatch(Kw).\n"
        cut = f"limit(I, {self.style % 3}) if inverter(I, B, _, _), high(B).\n"
        return f"input voltage(bus; pu: number) at bus.\n{rated}{WAYS_TO_CURTAIL[self.style % 2]}{cut}"

    def _store(self) -> str:
        return f"""table battery(id; bus) at bus.
table contactor(id; bus) at bus.
input voltage(bus; pu: number) at bus.
fact order(battery; kw: -10..10) at battery.
output discharge(battery; kw: -10..10) at battery {self.stops[0]}.
output open(contactor; on: 0..1) at contactor {self.stops[1]}.
failsafe discharge(S, {self.failsafe_kw}) if battery(S, _).
output mark(bus; n: number) at bus stop none.
failsafe mark(B, 0) if bus(B, _, _).
mark(B, {self.mark()}) if voltage(B, _).
failsafe open(C, 1) if contactor(C, _).
discharge(S, Kw) if order(S, Kw), battery(S, B), voltage(B, _).
discharge(S, 4) if battery(S, B), not order(S, _), voltage(B, _).
open(C, 0) if contactor(C, _).
"""


def draw_edition(rng: Random, name: str, leases: tuple[int, ...], is_first: bool = False) -> Edition:
    discharge = rng.choice(["stop 0"] * 3 + ["", "stop -1", "stop none"] * (not is_first))
    contactor = rng.choice(["stop 1"] * 3 + ["", "stop 0", "stop none"] * (not is_first))
    failsafe_kw = rng.choice([0, 0, 1.5] if name == "store" else [0.5, 1.5, 1.5, 5])
    reads_tags = is_first or rng.random() < 0.7
    return Edition(name, rng.choice(leases), failsafe_kw, rng.randrange(6), reads_tags, (discharge, contactor))
