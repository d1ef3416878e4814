"""A drawn program, in which each inverter has a latch, a timed trip and a delay, and each switch has two commands."""

from dataclasses import dataclass
from random import Random

CUT, FAILSAFE, FULL = 0, 1, 10
TRIP_S, DELAY_S = 3, 5

TABLES = f"""table bus(id; controller) at controller.
table inverter(id; bus) at bus.
table switch(id; bus) at bus.
input voltage(bus; pu: number) at bus optional.
input sensor(inverter; pu: number, celsius: number, hz: number) at inverter.
input dial(switch; position: number) at switch.
fact order(switch; position: number, n: number) at switch.
output limit(inverter; kw: number) at inverter take min.
output derate(inverter; kw: number) at inverter take min.
output connect(inverter; kw: number) at inverter take min.
output ordered(switch; position: number, n: number) at switch hold.
output dialled(switch; position: number) at switch hold.
failsafe limit(I, {FAILSAFE}) if inverter(I, _).
failsafe derate(I, {FAILSAFE}) if inverter(I, _).
failsafe connect(I, {CUT}) if inverter(I, _).
high(I) if sensor(I, V, _, _), V > 1.1.
hot(I) if sensor(I, _, C, _), C > 90.
steady(I) if sensor(I, _, _, Hz), Hz > 49.
limit(I, {FULL}) if inverter(I, _).
derate(I, {FULL}) if inverter(I, _).
derate(I, {CUT}) if hot(I) for {TRIP_S} s.
connect(I, {FULL}) if steady(I) for {DELAY_S} s afresh.
ordered(S, Position, N) if order(S, Position, N).
dialled(S, Position) if dial(S, Position), Position > 0.
"""
TRIPS = ("high(I)", "high(I)", "high(I) for 1 s")
CUTS = (f"limit(I, {CUT}) if trip(I, 1).", f"limit(I, {FULL} - {FULL} * X) if trip(I, X).")
# The second ties every gateway to the others.
RUNS = ("", "top(max V) if voltage(_, V).\nlimit(I, 100 * V) if inverter(I, _), top(V).")


@dataclass(frozen=True)
class Program:
    lease_s: int
    is_optional: bool
    trips: str
    cuts: str
    runs: str

    @staticmethod
    def draw(rng: Random) -> "Program":
        return Program(rng.choice((2, 2, 2, 8)), rng.random() < 0.3, *(rng.choice(it) for it in (TRIPS, CUTS, RUNS)))

    def text(self, edition: int = 0, has_latch: bool = True) -> str:
        """Editions differ in a rule that never decides."""
        lines = [f"lease {self.lease_s} s.", TABLES, self.runs, f"limit(I, {FULL + 1 + edition}) if inverter(I, _)."]
        latch = [
            f"state trip(inverter; x: 0..1 starts 0) at inverter {'optional ' * self.is_optional}kept.",
            f"next trip(I, 1) if {self.trips}.",
            "next trip(I, 0) if sensor(I, V, _, _), V < 0.9.",
            self.cuts,
        ]
        return "\n".join(lines + latch * has_latch)
