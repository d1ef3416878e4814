"""A state's fleet: curtail-tolerant.rules beside a cap on the whole grid, with changes. They play on a grid of any size.

    poletop generate lakeshore --controllers 1000 --inverters 1000000 --feeders 3500 --seed 7 --out grid
"""

import catalogue
import second_round
import third_round
from catalogue import listed
from episodes import add_episodes
from scenario import CELLULAR, PROGRAMS, Scenario

LONG_LEASE = "lease 10 s.\npace 1 s.\n"
NO_CAP_KW = 100_000_000
# Under that pace a limit climbs back by one step in about this long, so a feeder's episodes are far apart.
STEP_S, PERIOD_S = 2.0, 30.0
# The cap's lease, and a little more, so that its readings too have been still for long enough.
FREEZE_S = 36.0
# The same, for the feeders' program alone.
SHORT_FREEZE_S = 13.0
# For faults of whole machines, which come from outside.
MACHINE_FAULTS_S = 60.0


def cap_beside(scenario: Scenario, declarations: str) -> None:
    """The cap is in force from the start, and too high to bind."""
    scenario.add_rules(declarations + (PROGRAMS / "curtail-tolerant.rules").read_text())
    scenario.beside = [PROGRAMS.parent / "teams" / "cap.rules"]
    scenario.add_sheet("cap", "kw", [[NO_CAP_KW]])


def add_changes(scenario: Scenario, at: float) -> None:
    """A fact, then a new program, and a stop amid that and more facts. It is lifted 25 s after the first."""
    catalogue.put_a_ceiling(scenario, at)
    scenario.add(at + 10, "deploy", program=scenario.edition(1))
    for later in (11, 12, 13):
        catalogue.put_a_ceiling(scenario, at + later)
    scenario.add(at + 15, "stop")
    scenario.add(at + 25, "lift", name="stop")


def cellular_day(scenario: Scenario, period_s: float = PERIOD_S) -> None:
    """As `ordinary-day`, with episodes that leave time for the pace."""
    scenario.put_in_the_field(CELLULAR)
    by_size = sorted(scenario.grid.feeders, key=lambda feeder: len(feeder.inverters))
    curtailing = by_size[scenario.random.randrange(4) :: 4]
    second_round.curtail_under_cloud(scenario, curtailing)
    taken = {feeder.id for feeder in curtailing}
    add_episodes(scenario, period_s, STEP_S, feeders=[it for it in by_size if it.id not in taken])
    third_round.spoil_the_radios(scenario)


@listed
def million_day(scenario: Scenario) -> None:
    """An ordinary day at a lease of 10 s, beside a cap on the whole grid, with facts, a new program and a stop."""
    cap_beside(scenario, LONG_LEASE)
    cellular_day(scenario)
    add_changes(scenario, 5.0)
    scenario.freeze_s = SHORT_FREEZE_S


@listed
def million_glimpse(scenario: Scenario) -> None:
    """Twenty seconds of that day, for 25,000 simulated controllers. The stop comes while the new program is being compiled."""
    scenario.seconds, scenario.freeze_s = 20.0, SHORT_FREEZE_S
    cap_beside(scenario, LONG_LEASE)
    cellular_day(scenario, PERIOD_S / 2)
    # The first area keeps traces, however few do.
    feeder = scenario.grid.feeders_in([min(scenario.grid.areas)])[0]
    scenario.add(0.5, "put", relation="ceiling", row={"feeder": feeder.id, "pu": 1.0495})
    scenario.add(2.0, "deploy", program=scenario.edition(1))
    scenario.add(3.0, "stop")
    scenario.add(8.0, "lift", name="stop")


@listed
def million_glimpse_uncapped(scenario: Scenario) -> None:
    """The same, with no cap beside it, in half the memory."""
    million_glimpse(scenario)
    scenario.beside, scenario.grid_folder = [], scenario.grid.folder


@listed
def million_day_2s(scenario: Scenario) -> None:
    """The same, at the lease of 2 s and with no pace."""
    cap_beside(scenario, "")
    third_round.ordinary_day(scenario)
    add_changes(scenario, 5.0)


@listed
def million_field(scenario: Scenario) -> None:
    """Episodes on standard links beside that cap. After them come the changes, and then the cap binds for a while."""
    cap_beside(scenario, LONG_LEASE)
    scenario.put_in_the_field()
    add_episodes(scenario, PERIOD_S, STEP_S)
    at = scenario.last_moment() + 5
    add_changes(scenario, at)
    sunlit_kw = scenario.sun * sum(feeder.fleet_kw for feeder in scenario.grid.feeders)
    scenario.add(at + 42, "put", relation="cap", row={"kw": round(0.7 * sunlit_kw)})
    scenario.add(at + 72, "put", relation="cap", row={"kw": NO_CAP_KW})
    scenario.seconds, scenario.freeze_s = at + 104, FREEZE_S


@listed
def million_bad_day(scenario: Scenario) -> None:
    """The four troubles of `bad-day` beside that cap, then a minute for faults of whole machines, with facts throughout."""
    scenario.seconds = third_round.BAD_DAY_S + MACHINE_FAULTS_S
    cap_beside(scenario, LONG_LEASE)
    cellular_day(scenario)
    third_round.add_troubles(scenario)
    for at in catalogue.every(10, scenario):
        catalogue.put_a_ceiling(scenario, at)
    scenario.freeze_s = FREEZE_S
