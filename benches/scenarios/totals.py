"""A total over the whole grid, which ties every inverter to the worst gateway and the worst area."""

from catalogue import listed
from scenario import PROGRAMS, Scenario
from third_round import buses_of, ordinary_day

CAP = """
fact cap(; kw: number) everywhere.
installed(sum Rated) if inverter(_, _, Rated).
solar(sum P)         if cap(_), power(_, P, _).
limit(I, clamp(P + (Cap - Kw) * Rated / Fleet, 0, Rated))
    if cap(Cap), solar(Kw), installed(Fleet), watched(F), shares(I, F, Rated), power(I, P, _).
"""
BLACKOUT_AT, BLACKOUT_S, RETURN_S = 4.0, 4.0, 10.0


@listed
def capped_day(scenario: Scenario) -> None:
    """An ordinary day, under a cap on the whole grid that never binds."""
    ordinary_day(scenario)
    scenario.add_rules((PROGRAMS / scenario.program).read_text() + CAP)
    scenario.add_sheet("cap", "kw", [[100_000_000]])


@listed
def capped_blackout(scenario: Scenario) -> None:
    """The same, while the last area loses every controller and gateway. It is left out of the figures."""
    capped_day(scenario)
    black_out_an_area(scenario)


@listed
def cap_apart(scenario: Scenario) -> None:
    """An ordinary day, beside a program with a 30 s lease whose cap on the whole grid never binds."""
    ordinary_day(scenario)
    scenario.beside = [PROGRAMS.parent / "teams" / "cap.rules"]
    scenario.add_sheet("cap", "kw", [[100_000_000]])


@listed
def cap_apart_blackout(scenario: Scenario) -> None:
    """The same, while the last area loses every controller and gateway. It is left out of the figures."""
    cap_apart(scenario)
    black_out_an_area(scenario)


@listed
def cap_apart_put(scenario: Scenario) -> None:
    """The same day, with a cap of nothing that is put, deleted, and put again."""
    cap_apart(scenario)
    scenario.add(scenario.seconds * 0.2, "put", relation="cap", row={"kw": 0})
    scenario.add(scenario.seconds * 0.45, "delete", relation="cap", row={})
    scenario.add(scenario.seconds * 0.7, "put", relation="cap", row={"kw": 0})


def black_out_an_area(scenario: Scenario) -> None:
    area = list(scenario.grid.areas)[-1]
    gateways = buses_of(scenario.grid.feeders_in([area]))
    scenario.add(BLACKOUT_AT, "kill", BLACKOUT_S, controllers=scenario.grid.areas[area])
    scenario.add(BLACKOUT_AT, "kill", BLACKOUT_S, gateways=gateways)
    scenario.add(BLACKOUT_AT, "leave_out", BLACKOUT_S + RETURN_S, gateways=gateways)
