"""Over-voltage episodes, as the reaction benchmark defines them."""

from grid import Feeder
from scenario import Scenario

HOLD_S = 3.0
HELD_PU = 1.06
# From one episode of a feeder to its next.
PERIOD_S = 7.5
# A limit is raised from its own read-back, so a step takes one round of readings or two.
STEP_S = 0.4

# From curtail.rules: where it steers the peak to, and the share of the room that it hands back at each step.
TARGET_PU = 1.047
GAIN = 0.1


def add_episodes(
    scenario: Scenario,
    period: float = PERIOD_S,
    step_s: float = STEP_S,
    timed: dict[str, list[float]] | None = None,
    feeders: list[Feeder] | None = None,
) -> None:
    """Gives each feeder, or each of `feeders`, an episode every `period`, on a phase of its own and at a bus drawn afresh.

    `timed` has, for some feeders, episodes that must start at given times. They displace those too near them.
    """
    for feeder in scenario.grid.feeders if feeders is None else feeders:
        _make_room(scenario, feeder, steps=int((period - HOLD_S - 1) / step_s))
        fixed = (timed or {}).get(feeder.id, [])
        phase = 2.5 + scenario.random.uniform(0, period)
        regular = [phase + period * turn for turn in range(max(1, int(scenario.seconds / period)))]
        for at in fixed + [at for at in regular if all(abs(at - other) >= period for other in fixed)]:
            hold(scenario, at, [scenario.random.choice(list(feeder.ohms))], HOLD_S)


def hold(scenario, at, buses, lasting):
    scenario.add(at, "oscillate", lasting, buses=buses, centre_pu=HELD_PU, amplitude_pu=0.0, period=1.0)


def _make_room(scenario, feeder, steps):
    """An episode counts only if every limit is back at its rating, so lower the head until that takes `steps`.

    Each step hands back GAIN * room / rise of the rating, where room is how far the peak is under the target.
    """
    room = feeder.rise_pu / (GAIN * steps)
    # The far end rises by more than the mean that `rise_pu` gives.
    head = TARGET_PU - room - 1.5 * scenario.sun * feeder.rise_pu
    if head < feeder.source_pu:
        scenario.add(0.0, "source", feeders=[feeder.id], to=head)


def oscillate_about_the_limit(scenario: Scenario) -> None:
    """The far bus of every feeder crosses its limit with each reading."""
    buses = [feeder.far_bus for feeder in scenario.grid.feeders]
    scenario.add(0.0, "oscillate", scenario.seconds, buses=buses, centre_pu=1.05, amplitude_pu=0.01, period=0.4)
