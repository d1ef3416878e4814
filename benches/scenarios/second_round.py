"""The scenarios of the second round: gateways at the far end of field links, calm grids, and harsh poles."""

import math

import catalogue
import storms
from catalogue import every, listed
from episodes import add_episodes
from grid import Feeder
from scenario import CELLULAR, HARSH, Scenario


@listed
def field(scenario):
    """As `healthy`, with a gateway for each bus, on standard links."""
    scenario.put_in_the_field()
    catalogue.healthy(scenario)


@listed
def field_largest(scenario):
    """As `largest`, in the field."""
    scenario.put_in_the_field()
    catalogue.largest(scenario)


@listed
def field_faults(scenario):
    """As `faults-scattered`, in the field."""
    scenario.put_in_the_field()
    catalogue.faults_scattered(scenario)


@listed
def cellular(scenario):
    """As `field`, with cellular links to the gateways."""
    scenario.put_in_the_field(CELLULAR)
    # A limit climbs back from its own read-back, which takes a round longer on these links.
    add_episodes(scenario, period=10.0, step_s=0.6)


@listed
def quarter_core(scenario):
    """Boards have a quarter of a core, and every feeder is curtailing. 3%, neighbours and a whole area fail in turn."""
    scenario.board_cores = 0.25
    scenario.put_in_the_field()
    area = lambda scenario: list(scenario.random.choice(list(scenario.grid.areas.values())))
    picks = [storms.scattered, storms.neighbours, area]
    for turn, at in enumerate(every(12, scenario)):
        storms.half_silent(scenario, at, picks[turn % len(picks)](scenario))
    # The last of them needs time to heal, and then a second in which to be measured.
    scenario.seconds = max(scenario.seconds, at + storms.DOWN_S + 5)
    keep_over_the_limit(scenario)


@listed
def calm(scenario):
    """In the field, in weak sun, with no feeder near its limit."""
    scenario.put_in_the_field()
    for feeder in scenario.grid.feeders:
        scenario.add(0.0, "source", feeders=[feeder.id], to=min(feeder.source_pu, 1.03 - 1.5 * scenario.sun * feeder.rise_pu))


def keep_over_the_limit(scenario):
    """Cloud moves over each area until the end. Even under the thickest, every feeder would be over its limit."""
    scenario.sun = 1.0
    curtail_under_cloud(scenario, scenario.grid.feeders)


def curtail_under_cloud(scenario: Scenario, chosen: list[Feeder]) -> None:
    for feeder in chosen:
        scenario.add(0.0, "source", feeders=[feeder.id], to=max(feeder.source_pu, 1.05 - 0.2 * feeder.rise_pu))
    for area in scenario.grid.areas:
        feeders = [feeder.id for feeder in chosen if scenario.grid.area_of[feeder.head] == area]
        at = 0.0
        while feeders and at < scenario.seconds:
            over = min(scenario.random.uniform(1, 4), scenario.seconds - at)
            scenario.add(at, "sun", feeders=feeders, to=scenario.random.uniform(0.6, 1.0), over=over)
            at += max(over, 1)


@listed
def curtailing(scenario):
    """Every feeder is curtailing, under moving cloud."""
    keep_over_the_limit(scenario)


@listed
def field_curtailing(scenario):
    """The same, in the field."""
    scenario.put_in_the_field()
    keep_over_the_limit(scenario)


@listed
def vars_first(scenario):
    """As `field-curtailing`, under vars-first.rules, whose states move at every reading."""
    scenario.program = "vars-first.rules"
    field_curtailing(scenario)


@listed
def prices(scenario):
    """The same under prices.rules, which sweeps each feeder up and down."""
    scenario.program = "prices.rules"
    field_curtailing(scenario)


def take_sums_over(scenario, is_drift):
    """Power is played back under trip.rules. Every 12 s each feeder's solar goes over its rating, which is 60% of it.

    In a drift every inverter creeps up by a little at each reading. In a jump a single inverter reads high enough to do it.
    """
    scenario.put_in_the_field()
    scenario.program, feeders = "trip.rules", scenario.grid.feeders
    scenario.add_sheet("rating", "bus,kw", [(min(it.ohms, key=it.ohms.get), round(0.6 * it.fleet_kw, 3)) for it in feeders])

    def play(at, share, extra={}):
        rows = [(name, share * kw + extra.get(name, 0)) for feeder in feeders for name, _, kw in feeder.inverters]
        folder = scenario.playback("power", "inverter,kw", rows)
        return folder if at is None else scenario.add(at, "readings", **{"from": folder})

    scenario.readings = play(None, 0.5)
    for at in every(12, scenario):
        at += scenario.random.uniform(0, 0.2)
        if is_drift:
            for step in range(1, 21):
                play(at + 0.2 * step, 0.5 + 0.007 * step)
        else:
            play(at + 3, 0.5, {scenario.random.choice(feeder.inverters)[0]: 0.14 * feeder.fleet_kw for feeder in feeders})
        play(at + 6, 0.5)


@listed
def sum_drifts(scenario):
    """A sum drifts over its limit, with no large change in any one reading. Compare its times with those of `sum-jumps`."""
    take_sums_over(scenario, is_drift=True)


@listed
def sum_jumps(scenario):
    """A single reading takes the same sum over its limit."""
    take_sums_over(scenario, is_drift=False)


@listed
def one_team(scenario):
    """As `healthy`, under the suite's one-team.rules."""
    scenario.program = "one-team.rules"
    add_episodes(scenario, period=12.0)


def add_a_second_team(scenario):
    scenario.program = "two-teams.rules"
    scenario.add_sheet("ceiling_kw", "kw", [[round(100 * sum(feeder.fleet_kw for feeder in scenario.grid.feeders))]])


@listed
def two_teams(scenario):
    """The same, with a grid-wide cap that never binds."""
    one_team(scenario)
    add_a_second_team(scenario)


def make_poles_harsh(scenario):
    scenario.add(0.0, "links", controllers=sorted(scenario.grid.poles), **HARSH)


@listed
def harsh_poles_two_teams(scenario):
    """two-teams.rules, with poor LTE at the poles and standard links between substations."""
    make_poles_harsh(scenario)
    add_episodes(scenario, period=catalogue.HARSH_PERIOD_S, step_s=1.0)
    add_a_second_team(scenario)


@listed
def harsh_poles_backstop(scenario):
    """As `backstop`, on the same links."""
    make_poles_harsh(scenario)
    catalogue.backstop(scenario)


def pass_a_whole_day(scenario):
    """From midnight to midnight. The sun is up from 6 to 18, and a cloud comes or goes every few minutes."""
    scenario.sun, scenario.seconds, scenario.traces = 0.0, 24 * 3600.0, False
    at, is_clear = 6 * 3600.0, True
    while at < 18 * 3600:
        over, lasting = scenario.random.uniform(5, 20), scenario.random.uniform(30, 400)
        height = math.sin(math.pi * (at - 6 * 3600) / (12 * 3600))
        scenario.add(at, "sun", to=height * (1.0 if is_clear else scenario.random.uniform(0.2, 0.6)), over=over)
        at, is_clear = at + lasting, not is_clear
    scenario.add(at, "sun", to=0.0, over=10.0)


@listed
def day_curtail(scenario):
    """A whole day of sun and cloud, for a small grid in simulation."""
    pass_a_whole_day(scenario)


@listed
def day_vars_first(scenario):
    """The same day under vars-first.rules."""
    scenario.program = "vars-first.rules"
    pass_a_whole_day(scenario)


@listed
def day_two_teams(scenario):
    """The same day under two-teams.rules."""
    add_a_second_team(scenario)
    pass_a_whole_day(scenario)
