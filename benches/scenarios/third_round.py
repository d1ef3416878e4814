"""The scenarios of the third round: the networks that utilities really have, and what gateways pay on them."""

from datetime import UTC, datetime, timedelta
from itertools import pairwise, product

import catalogue
import second_round
import storms
from catalogue import HARSH_PERIOD_S, listed
from episodes import add_episodes, oscillate_about_the_limit
from grid import Feeder
from scenario import CELLULAR, HARSH, Scenario

DARK_SHARE = 0.003
BAD_DAY_S = 120.0
# When each of the bad day's four troubles begins, and how long it lasts.
TROUBLES_AT = (10.0, 35.0, 60.0, 85.0)
TROUBLE_S = 15.0
RETURN_S = 10.0
# `benches/analysis` takes these from the scenario's file.
SURGE_AT, SURGE_S = 8.0, 8.0
# The gateways' when the plant starts.
CALENDAR = datetime(2027, 1, 5, 12, tzinfo=UTC)


@listed
def field_first_hosts(scenario: Scenario) -> None:
    """As `field-faults`, but timed to hit every feeder of a victim's area, wherever a plan may host it."""
    scenario.put_in_the_field()
    storms.add_storms(scenario, storms.scattered, storms.half_silent, whole_areas=True)


@listed
def harsh_field(scenario: Scenario) -> None:
    """As `harsh`, with gateways on harsh links too."""
    scenario.put_in_the_field(HARSH)
    catalogue.harsh(scenario)


@listed
def wired(scenario: Scenario) -> None:
    """As `healthy`, with each gateway behind its pole."""
    scenario.gateways = {"wired": True}
    add_episodes(scenario)


@listed
def field_dense(scenario: Scenario) -> None:
    """As `field`. `benches/run` gives it a grid with 120 inverters for each controller, in place of 38."""
    second_round.field(scenario)


@listed
def field_lossy(scenario: Scenario) -> None:
    """As `field`, but every link loses 10%."""
    scenario.links["loss"] = 0.1
    scenario.put_in_the_field(scenario.links)
    add_episodes(scenario, period=10.0, step_s=0.6)


@listed
def slow_meters(scenario: Scenario) -> None:
    """As `field`, with meters that measure once a second."""
    scenario.put_in_the_field()
    scenario.devices["measure_every_s"] = 1.0
    add_episodes(scenario, period=20.0, step_s=2.0)


@listed
def busy(scenario: Scenario) -> None:
    """As `field-curtailing`, with no closing freeze to lower its costs."""
    second_round.field_curtailing(scenario)
    scenario.ends_frozen = False


@listed
def busy_faults(scenario: Scenario) -> None:
    """As `field-faults`, but every feeder begins to curtail as the controllers fail.

    A feeder that is already curtailing starts no episode. So this times the onset, as `busy` does.
    """
    scenario.put_in_the_field()
    times = catalogue.every(storms.GAP_S, scenario)
    for at in times:
        storms.half_silent(scenario, at, storms.scattered(scenario))
    timed = {it.id: [at + scenario.random.uniform(-0.2, 0.1) for at in times] for it in scenario.grid.feeders}
    add_episodes(scenario, timed=timed)


@listed
def field_churn(scenario: Scenario) -> None:
    """As `churn`, in the field, and with no closing freeze."""
    scenario.put_in_the_field()
    oscillate_about_the_limit(scenario)
    scenario.ends_frozen = False


def add_surge(scenario: Scenario) -> None:
    for links in ("links", "device_links"):
        scenario.add(SURGE_AT, links, SURGE_S, extra_delay_ms=700)


@listed
def surge_calm(scenario: Scenario) -> None:
    """As `calm`, but every link gains 700 ms for 8 s."""
    scenario.seconds = SURGE_AT + SURGE_S + 5
    second_round.calm(scenario)
    add_surge(scenario)


@listed
def surge_busy(scenario: Scenario) -> None:
    """The same, while every feeder is curtailing."""
    scenario.seconds = SURGE_AT + SURGE_S + 5
    second_round.field_curtailing(scenario)
    add_surge(scenario)


@listed
def ordinary_day(scenario: Scenario) -> None:
    """Cellular gateways that are weak, dark and stalling. A quarter of the feeders are curtailing, and the rest have episodes."""
    scenario.program = "curtail-tolerant.rules"
    scenario.put_in_the_field(CELLULAR)
    # Every fourth by size, so that chance cannot put all the large feeders on one side.
    by_size = sorted(scenario.grid.feeders, key=lambda feeder: len(feeder.inverters))
    curtailing = by_size[scenario.random.randrange(4) :: 4]
    second_round.curtail_under_cloud(scenario, curtailing)
    taken = {feeder.id for feeder in curtailing}
    add_episodes(scenario, HARSH_PERIOD_S, step_s=1.0, feeders=[it for it in by_size if it.id not in taken])
    spoil_the_radios(scenario)


def spoil_the_radios(scenario: Scenario) -> None:
    """As on an ordinary day: a tenth are weak, a few are dark, and each stalls now and then."""
    scenario.gateways = {
        "one_radio": True,
        "weak": dict(share=0.1, **HARSH),
        "dark": {"every_s": 20 / DARK_SHARE, "shortest_s": 10, "longest_s": 30},
        "stalls": {"every_s": 600, "shortest_s": 0.3, "longest_s": 1},
        "until": scenario.last_moment(),
    }


@listed
def changing_day(scenario: Scenario) -> None:
    """An ordinary day, with a new fact and a new program in every 20 s."""
    ordinary_day(scenario)
    for number, at in enumerate(catalogue.every(20, scenario), 1):
        catalogue.put_a_ceiling(scenario, at)
        scenario.add(at + 5, "deploy", program=scenario.edition(number))


@listed
def bad_day(scenario: Scenario) -> None:
    """Two minutes of an ordinary day, with a storm, a fire, congestion and a blackout in turn."""
    scenario.seconds = BAD_DAY_S
    ordinary_day(scenario)
    add_troubles(scenario)


def add_troubles(scenario: Scenario) -> None:
    for at, trouble in zip(TROUBLES_AT, (storm, fire, congestion, blackout), strict=True):
        trouble(scenario, at)


def some_areas(scenario: Scenario, share: float) -> list[str]:
    areas = list(scenario.grid.areas)
    return scenario.random.sample(areas, max(1, round(share * len(areas))))


def buses_of(feeders: list[Feeder]) -> list[str]:
    return [bus for feeder in feeders for bus in feeder.owners]


def storm(scenario: Scenario, at: float) -> None:
    """30% of the boards of a tenth of the areas fail, along one feeder after another."""
    grid = scenario.grid
    for area in some_areas(scenario, 0.1):
        along = [it for feeder in grid.feeders_in([area]) for it in feeder.controllers if it in grid.poles]
        boards = list(dict.fromkeys(along + grid.areas[area]))
        count = max(1, round(0.3 * len(boards)))
        first = scenario.random.randrange(len(boards) - count + 1)
        storms.half_silent(scenario, at, boards[first : first + count], TROUBLE_S)


def fire(scenario: Scenario, at: float) -> None:
    """Every controller in one substation fails. The poles of its area are left."""
    area = scenario.grid.areas[scenario.random.choice(list(scenario.grid.areas))]
    storms.half_silent(scenario, at, [it for it in area if it not in scenario.grid.poles], TROUBLE_S)


def congestion(scenario: Scenario, at: float) -> None:
    """The links of half the gateways gain 200 ms."""
    buses = buses_of(scenario.grid.feeders)
    scenario.add(
        at, "device_links", TROUBLE_S, gateways=scenario.random.sample(buses, len(buses) // 2), extra_delay_ms=200
    )


def blackout(scenario: Scenario, at: float) -> None:
    """A third of the areas lose every controller and gateway, and return over links that lose 10%."""
    areas = some_areas(scenario, 1 / 3)
    controllers = [it for area in areas for it in scenario.grid.areas[area]]
    gateways = buses_of(scenario.grid.feeders_in(areas))
    scenario.add(at, "kill", TROUBLE_S, controllers=controllers)
    scenario.add(at, "kill", TROUBLE_S, gateways=gateways)
    scenario.add(at + TROUBLE_S, "links", RETURN_S, controllers=controllers, loss=0.1)
    scenario.add(at + TROUBLE_S, "device_links", RETURN_S, gateways=gateways, loss=0.1)
    scenario.add(at, "leave_out", TROUBLE_S + RETURN_S, gateways=gateways)


@listed
def stops(scenario: Scenario) -> None:
    """A stop in every 20 s, in full sun, just after a new program and an upload of a row for every other inverter."""
    scenario.put_in_the_field()
    scenario.sun = 1.0
    rows = (scenario.grid.folder / "inverter.csv").read_text().splitlines()[1:]
    for number, at in enumerate(catalogue.every(20, scenario), 1):
        upload = scenario.folder / f"{scenario.name}-exempt-{number}.csv"
        upload.write_text("inverter\n" + "".join(row.split(",")[0] + "\n" for row in rows[number % 2 :: 2]))
        scenario.add(at, "deploy", program=scenario.edition(number))
        scenario.events.append({"at": at + 0.05, "do": "put", "relation": "exempt", "from": upload.name})
        scenario.add(at + 0.2 * number, "stop")
        scenario.add(at + 10, "lift", name="stop")


@listed
def envelopes(scenario: Scenario) -> None:
    """A day of five-minute envelopes for every inverter, in full sun, and stops while they are on their way."""
    scenario.put_in_the_field()
    scenario.sun = 1.0
    program, day = scenario.folder / scenario.edition(1), scenario.folder / f"{scenario.name}-day.csv"
    rules = "schedule envelope(inverter; kw: number) at inverter optional.\nlimit(I, Kw) if envelope(I, Kw).\n"
    scheduled = program.with_name(f"{scenario.name}.rules")
    scheduled.write_text(program.read_text() + rules)
    rows = (scenario.grid.folder / "inverter.csv").read_text().splitlines()[1:]
    times = [f"{CALENDAR + timedelta(minutes=5 * slot):%FT%RZ}" for slot in range(24 * 12 + 1)]
    with day.open("w") as file:
        file.write("inverter,from,until,kw\n")
        for row, (start, end) in product(rows, pairwise(times)):
            file.write(f"{row.split(',')[0]},{start},{end},{2 + scenario.random.getrandbits(9) / 100:.2f}\n")
    scenario.add(0, "deploy", program=scheduled.name)
    scenario.events.append({"at": 8, "do": "schedule", "relation": "envelope", "from": day.name})
    for at in range(9, int(scenario.seconds) - 2, 3):
        scenario.add(at, "stop")
        scenario.add(at + 1.5, "lift", name="stop")
