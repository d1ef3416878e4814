"""Controllers failing together, with episodes timed to be hit."""

from collections import Counter, defaultdict
from collections.abc import Callable

from episodes import PERIOD_S, add_episodes
from scenario import Scenario

SHARE = 0.03
GAP_S = 10.0
DOWN_S = 4.0
# The benchmark asks for 100. A feeder that is still in fail-safe from the last storm starts no episode.
ENOUGH_HITS = 130
MOST_STORMS = 20
# The compiler roots a scope of so few sites at the one with most devices, and not at the feeder's head.
FEW_SITES = 5


def _count(grid):
    return max(1, round(SHARE * len(grid.controllers)))


def scattered(scenario):
    return scenario.random.sample(scenario.grid.controllers, _count(scenario.grid))


def neighbours(scenario):
    """The poles along one feeder after another, through one substation's area and on into the next."""
    grid = scenario.grid
    feeders = sorted(grid.feeders, key=lambda feeder: grid.area_of[feeder.head])
    poles = list(dict.fromkeys(c for feeder in feeders for c in feeder.controllers if c in grid.poles))
    start = scenario.random.randrange(max(1, len(poles)))
    return (poles[start:] + poles[:start])[: _count(grid)]


def heads(scenario):
    """One substation controller in each of as many areas as it takes."""
    grid = scenario.grid
    by_area = {grid.area_of[feeder.head]: feeder.head for feeder in scenario.random.sample(grid.feeders, len(grid.feeders))}
    return list(by_area.values())[: _count(grid)]


def roots(scenario):
    """Poles that are the roots of small feeders."""
    grid, busiest = scenario.grid, set()
    for feeder in grid.feeders:
        devices = Counter(feeder.owners.values()) + Counter(feeder.owners[bus] for _, bus, _ in feeder.inverters)
        if 1 < len(devices) <= FEW_SITES:
            busiest.add(devices.most_common(1)[0][0])
    poles = sorted(busiest & grid.poles)
    return scenario.random.sample(poles, min(len(poles), _count(grid)))


def half_silent(scenario: Scenario, at: float, victims: list[str], down_s: float = DOWN_S) -> None:
    """Half are killed, which closes their sockets. The others are paused or cut off, which does not."""
    scenario.random.shuffle(victims)
    first = scenario.random.randrange(4)
    ways = [("kill", {}), ("pause", {}), ("kill", {}), ("cut", dict(devices=scenario.random.random() < 0.5))]
    for turn, victim in enumerate(victims, first):
        do, fields = ways[turn % len(ways)]
        scenario.add(at, do, down_s, controllers=[victim], **fields)


def killed(*disks):
    def fail(scenario, at, victims):
        for victim in victims:
            down_s, disk = scenario.random.uniform(1, DOWN_S), scenario.random.choice(disks)
            scenario.add(at, "kill", down_s, controllers=[victim], disk=disk)

    return fail


def paused(scenario, at, victims):
    for victim in victims:
        scenario.add(at, "pause", scenario.random.uniform(0.3, 5), controllers=[victim])


def add_storms(
    scenario: Scenario,
    pick: Callable[[Scenario], list[str]],
    fail: Callable[[Scenario, float, list[str]], None],
    period: float = PERIOD_S,
    whole_areas: bool = False,
) -> list[float]:
    """A storm every GAP_S, until the time is up and enough episodes have been hit. Gives their times.

    Episodes are timed for the feeders that a victim has buses of, or else for all those of its area.
    """
    timed, times = defaultdict(list), []
    feeders_on = defaultdict(list)
    for feeder in scenario.grid.feeders:
        area = scenario.grid.areas[scenario.grid.area_of[feeder.head]]
        for controller in area if whole_areas else feeder.controllers:
            feeders_on[controller].append(feeder.id)

    at = GAP_S / 2
    while at < scenario.seconds or (sum(map(len, timed.values())) < ENOUGH_HITS and len(times) < MOST_STORMS):
        victims = pick(scenario)
        fail(scenario, at, victims)
        for feeder in dict.fromkeys(feeder for victim in victims for feeder in feeders_on[victim]):
            # The sensor's next reading is due up to 200 ms later. The worst case is the very moment of failure.
            timed[feeder].append(at + scenario.random.uniform(-0.2, 0.1))
        times.append(at)
        at += GAP_S
    scenario.seconds = max(scenario.seconds, at - GAP_S / 2)
    add_episodes(scenario, period, timed=timed)
    return times
