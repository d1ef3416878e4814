"""The scenarios, by name. Each fills in a Scenario that starts as curtail.rules on standard links."""

import math
from collections.abc import Callable

import copies
import storms
from episodes import PERIOD_S, add_episodes, hold, oscillate_about_the_limit
from grid import Grid
from scenario import HARSH, MESH, Scenario

CATALOGUE = {}
HARSH_PERIOD_S = 12.0


def listed(fill: Callable[[Scenario], None]) -> Callable[[Scenario], None]:
    CATALOGUE[fill.__name__.replace("_", "-")] = fill
    return fill


def every(gap: float, scenario: Scenario, first: float = 5.0) -> list[float]:
    return [first + gap * turn for turn in range(int((scenario.seconds - first) / gap) + 1)]


def put_a_ceiling(scenario: Scenario, at: float) -> None:
    feeder = scenario.random.choice(scenario.grid.feeders)
    row = dict(feeder=feeder.id, pu=scenario.random.uniform(1.0490, 1.0499))
    scenario.add(at, "put", relation="ceiling", row=row)


@listed
def healthy(scenario):
    """Reaction time with no failure: every feeder has as many episodes as any other."""
    add_episodes(scenario)


@listed
def faults_scattered(scenario):
    """Reaction time while 3% of the controllers fail at once, half of them silently."""
    storms.add_storms(scenario, storms.scattered, storms.half_silent)


@listed
def faults_neighbours(scenario):
    """The same, but they are neighbours."""
    storms.add_storms(scenario, storms.neighbours, storms.half_silent)


@listed
def faults_heads(scenario):
    """The same, but they are all heads of feeders."""
    storms.add_storms(scenario, storms.heads, storms.half_silent)


@listed
def faults_roots(scenario):
    """The same, but they are all poles at the root of a small feeder's tree."""
    storms.add_storms(scenario, storms.roots, storms.half_silent)


@listed
def harsh(scenario):
    """Reaction time on poor LTE."""
    scenario.links = dict(HARSH)
    add_episodes(scenario, period=HARSH_PERIOD_S, step_s=1.0)


def copy_the_largest_feeder(scenario, period, holds):
    """The report counts every copy as the largest feeder. The run is long enough to hold them over the limit so often."""
    scenario.grid_folder = scenario.folder / f"{scenario.name}-grid"
    count = copies.fill_with_largest_area(scenario.grid, scenario.grid_folder)
    scenario.grid = Grid(scenario.grid_folder)
    scenario.seconds = max(scenario.seconds, period * math.ceil(holds / count))


@listed
def largest(scenario):
    """As `healthy`, on as many copies of the largest feeder's area as there are controllers for."""
    copy_the_largest_feeder(scenario, PERIOD_S, holds=120)
    add_episodes(scenario)


@listed
def largest_harsh(scenario):
    """As `harsh`, on the same copies."""
    # Four holds in five start no episode: some inverter of the 800 is still climbing back from a lapse.
    copy_the_largest_feeder(scenario, HARSH_PERIOD_S, holds=700)
    harsh(scenario)


@listed
def mesh(scenario):
    """Mesh radio is too slow for the deadline: it must fail safe."""
    scenario.links = dict(MESH)
    add_episodes(scenario, period=20.0, step_s=2.0)


@listed
def churn(scenario):
    """Every feeder oscillates about its limit. Compare its bytes with those of `curtailing`."""
    oscillate_about_the_limit(scenario)


@listed
def held(scenario):
    """Every feeder is held over its limit."""
    hold(scenario, 0.0, [feeder.far_bus for feeder in scenario.grid.feeders], scenario.seconds)


@listed
def clouds(scenario):
    """Control quality: clouds pass over each substation's area."""
    for area in scenario.grid.areas:
        feeders = [feeder.id for feeder in scenario.grid.feeders if scenario.grid.area_of[feeder.head] == area]
        at, clear = scenario.random.uniform(0, 5), True
        while feeders and at < scenario.seconds - 4:
            sun = 1.0 if clear else scenario.random.uniform(0.2, 0.6)
            scenario.add(at, "sun", feeders=feeders, to=sun, over=scenario.random.uniform(1, 4))
            at, clear = at + scenario.random.uniform(5, 14), not clear


@listed
def deploy(scenario):
    """A new program every 10 s, in full sun. None may cause a fail-safe."""
    scenario.sun = 1.0
    for number, at in enumerate(every(10, scenario), 1):
        scenario.add(at, "deploy", program=scenario.edition(number))


@listed
def fact(scenario):
    """A new fact every 3 s, in full sun. None may cause a fail-safe."""
    scenario.sun = 1.0
    for at in every(3, scenario):
        put_a_ceiling(scenario, at)


def step_the_sun(scenario):
    """Steps that show in the very next reading, with nothing moving between them."""
    scenario.devices = dict(response_s=0.001)
    for turn, at in enumerate(every(4, scenario)):
        scenario.add(at + scenario.random.uniform(0, 0.2), "sun", to=0.3 if turn % 2 else 0.9)


def step_single_readings(scenario, gap, draws):
    """Power is played back, so no setpoint feeds back into a reading. Drawn inverters step, one to a feeder, and stay."""
    feeder_of = {name: feeder.id for feeder in scenario.grid.feeders for name, _, _ in feeder.inverters}
    rated = {name: kw for feeder in scenario.grid.feeders for name, _, kw in feeder.inverters}
    power = {name: 0.5 * kw for name, kw in rated.items()}
    scenario.readings = scenario.playback("power", "inverter,kw", power.items())
    for at in every(gap, scenario):
        drawn = scenario.random.choices([name for name, kw in rated.items() if power[name] == 0.5 * kw], k=draws)
        for name in {feeder_of[name]: name for name in drawn}.values():
            power[name] = scenario.random.choice([0.1, 0.9]) * rated[name]
        folder = scenario.playback("power", "inverter,kw", power.items())
        scenario.add(at + scenario.random.uniform(0, 0.2), "readings", **{"from": folder})


def rate_the_lines(scenario):
    scenario.program = "thermal.rules"
    if not (scenario.grid.folder / "rating.csv").exists():
        rows = [(min(f.ohms, key=f.ohms.get), round(0.6 * f.fleet_kw, 1)) for f in scenario.grid.feeders]
        scenario.add_sheet("rating", "bus,kw", rows)


def cap_the_grid(scenario):
    scenario.program = "backstop.rules"
    scenario.add_sheet("cap", "kw", [[round(0.6 * sum(feeder.fleet_kw for feeder in scenario.grid.feeders))]])


@listed
def thermal(scenario):
    """thermal.rules, with steps in the sun. Each feeder's first line is rated for 60% of its solar."""
    rate_the_lines(scenario)
    step_the_sun(scenario)


@listed
def backstop(scenario):
    """backstop.rules, with steps in the sun, under a cap of 60% of all solar."""
    cap_the_grid(scenario)
    step_the_sun(scenario)


@listed
def thermal_readings(scenario):
    """As `thermal`, but single readings step, in an open loop. Feeders share nothing, so a tenth step at once."""
    rate_the_lines(scenario)
    step_single_readings(scenario, gap=2.0, draws=max(1, len(scenario.grid.feeders) // 10))


@listed
def backstop_readings(scenario):
    """As `backstop`, but single readings step, in an open loop. Each changes every setpoint, so they take turns."""
    cap_the_grid(scenario)
    step_single_readings(scenario, gap=1.5, draws=1)


@listed
def kills_scattered(scenario):
    """3% of the controllers are killed at once."""
    storms.add_storms(scenario, storms.scattered, storms.killed("keep"))


@listed
def kills_neighbours(scenario):
    """The same, but they are neighbours."""
    storms.add_storms(scenario, storms.neighbours, storms.killed("keep"))


@listed
def pauses(scenario):
    """3% of the controllers pause for 0.3 to 5 s."""
    storms.add_storms(scenario, storms.scattered, storms.paused)


@listed
def substation_cut(scenario):
    """One substation after another is cut off: with its whole area, or from its own poles too."""
    add_episodes(scenario)
    for turn, at in enumerate(every(10, scenario)):
        area = scenario.random.choice(list(scenario.grid.areas.values()))
        cut = [c for c in area if c not in scenario.grid.poles] if turn % 2 else area
        scenario.add(at, "cut", 5.0, controllers=cut or area)
        put_a_ceiling(scenario, at + 1)


@listed
def disks(scenario):
    """Controllers come back with old and empty disks, after the program has changed."""
    scenario.add(1.0, "deploy", program=scenario.edition(1))
    for at in storms.add_storms(scenario, storms.scattered, storms.killed("old", "empty")):
        put_a_ceiling(scenario, at - 1)


@listed
def saves(scenario):
    """Episodes amid a stream of saves. On several machines, cut their power from outside."""
    add_episodes(scenario)
    for at in every(0.5, scenario, first=1.0):
        put_a_ceiling(scenario, at)


@listed
def leader_killed(scenario):
    """The keepers' leader is killed, again and again, amid a stream of saves."""
    saves(scenario)
    for turn, at in enumerate(every(10, scenario)):
        disk = ["keep", "old", "empty"][turn % 3]
        scenario.add(at + scenario.random.uniform(0, 0.5), "kill", 3.0, controllers="leader", disk=disk)


@listed
def keepers_down(scenario):
    """Every keeper is down while other controllers reboot. They come back unattended."""
    put_a_ceiling(scenario, 1.0)
    storms.add_storms(scenario, storms.scattered, storms.killed("keep", "empty"))
    scenario.add(scenario.seconds / 6, "kill", scenario.seconds / 2, controllers="keepers")
    put_a_ceiling(scenario, scenario.seconds / 3)
    put_a_ceiling(scenario, scenario.seconds * 0.9)


@listed
def deploy_amid_reboots(scenario):
    """A new program rolls out in the middle of each mass reboot."""
    times = storms.add_storms(scenario, storms.scattered, storms.killed("keep", "old", "empty"))
    for number, at in enumerate(times, 1):
        scenario.add(at + scenario.random.uniform(-1, 2), "deploy", program=scenario.edition(number))


@listed
def reordered_churn(scenario):
    """Every feeder oscillates about its limit while packets are reordered and duplicated."""
    scenario.links.update(reorder=0.2, duplicate=0.05)
    oscillate_about_the_limit(scenario)


@listed
def soak(scenario):
    """Half an hour of episodes, storms, facts and deploys."""
    scenario.seconds = 1800.0
    storms.add_storms(scenario, storms.scattered, storms.half_silent)
    for at in every(20, scenario):
        put_a_ceiling(scenario, at)
    for number, at in enumerate(every(300, scenario, first=100.0), 1):
        scenario.add(at, "deploy", program=scenario.edition(number))
