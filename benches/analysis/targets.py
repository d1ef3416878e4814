"""The benchmark's targets, and the table that sets each beside what was measured."""

import statistics
from collections.abc import Callable
from typing import NamedTuple

from .records import slowest
from .results import PEERS, Run, counting, grouped, number, ratio

# Takes a run, and all the runs of its round.
Figure = Callable[[Run, list[Run]], float | None]


class Target(NamedTuple):
    what: str
    scenario: str
    figure: Figure
    most: float | None = None
    least: float | None = None

    @property
    def bound(self) -> str:
        """Empty where there is no target."""
        return "".join(f"{sign} {number(it)}" for sign, it in (("<=", self.most), (">=", self.least)) if it is not None)

    def figures(self, runs: list[Run], all_runs: list[Run]) -> list[float]:
        def round_of(run: Run) -> list[Run]:
            return [it for it in all_runs if (it.seed, it.size, it.sim) == (run.seed, run.size, run.sim)]

        return [figure for run in runs if (figure := self.figure(run, round_of(run))) is not None]

    def is_missed_by(self, figures: list[float]) -> bool:
        return (self.most is not None and max(figures) > self.most) or (self.least is not None and min(figures) < self.least)


LABELS = {"textbook": "textbook (an imitation, simulated)", "ideal": "ideal (simulated)"}
PREDICTED = {
    "frames_in_per_s.max": "frames into the busiest",
    "bytes_per_s.max": "bytes of the busiest",
    "pole_bytes_per_s.median": "bytes of the median pole",
}


def read(path: str, unit: float = 1) -> Figure:
    return lambda run, _: None if run[path] is None else run[path] / unit


def against(path: str, scenario: str, contender: str | None = None) -> Figure:
    """As a multiple of the same figure in another run of the round."""

    def figure(run, others):
        bases = [it for it in others if (it.scenario, it.contender) == (scenario, contender or run.contender)]
        return ratio(run[path], counting(bases)[-1][path]) if bases else None

    return figure


def percent_off(figure):
    return lambda run, others: None if (share := figure(run, others)) is None else 100 * abs(share - 1)


def misprediction(path):
    return percent_off(lambda run, _: ratio(run[f"predicted.{path}"], run[f"controller.{path}"]))


def in_force(run, _):
    """The first change is the deploy that starts the run."""
    return max((change["in_force_ms"] or float("inf") for change in (run["changes"] or [])[1:]), default=None)


def failsafe_percent(run, _):
    return run["inverters"] and 100 * run["failsafe_inverter_s"] / (run["inverters"] * run["seconds"])


def step(key, rise):
    return lambda run, _: slowest(run["steps"], key, rise)


def _for_program(name):
    yield Target("steps timed", f"{name}-readings", read("reading_steps.count"))
    for share in ("p50", "p99"):
        yield Target(f"a reading to its last setpoint, {share}, ms", f"{name}-readings", read(f"reading_steps.{share}"))
    yield Target("sun falls: last setpoint changed, ms", name, step("last_ms", rise=False))
    yield Target("sun rises: last device first moved, ms", name, step("first_ms", rise=True))
    yield Target("sun rises: last setpoint changed, ms", name, step("last_ms", rise=True))
    yield Target("sun rises: widest swing 3 s later, kW", name, step("swing_kw", rise=True))
    yield Target("frames a second into the busiest", name, read("controller.frames_in_per_s.max"), 400)


def _for_largest(name, most):
    yield Target("episodes of the largest feeder", name, read("reaction_ms.largest_feeder.count"))
    yield Target("their p50, ms", name, read("reaction_ms.largest_feeder.p50"))
    yield Target("their p99, ms", name, read("reaction_ms.largest_feeder.p99"), most)


def _for_faults(name):
    yield Target("fault-hit episodes", name, read("reaction_ms.fault_hit.count"))
    yield Target("fault-hit reaction, slowest, ms", name, read("reaction_ms.fault_hit.max"), 1000)
    yield Target("inverter-seconds in fail-safe", name, read("failsafe_inverter_s"), 0)
    yield Target("setpoints unlike the reference's at the end", name, read("violations.convergence"), 0)


def _for_traffic(name, to_controllers, to_gateways, cpu):
    yield Target("median pole to controllers, kB/s", name, read("controller.pole_bytes_per_s.median", 1000), to_controllers)
    yield Target("median controller to gateways, kB/s", name, read("controller.device_bytes_per_s.median", 1000), to_gateways)
    yield Target("busiest node to controllers, kB/s", name, read("controller.bytes_per_s.max", 1000))
    yield Target("busiest node to gateways, kB/s", name, read("controller.device_bytes_per_s.max", 1000))
    yield Target("median controller, MB resident", name, read("controller.rss_mb.median"), 8)
    yield Target("median controller, % of a core", name, read("controller.cpu_share.median", 0.01), cpu)


SECOND_ROUND = [
    Target("episodes", "field", read("reaction_ms.healthy.count")),
    Target("reaction p50, ms", "field", read("reaction_ms.healthy.p50")),
    Target("reaction p99, ms", "field", read("reaction_ms.healthy.p99"), 130),
    Target("largest feeder p99, ms", "field", read("reaction_ms.largest_feeder.p99"), 200),
    Target("inverter-seconds in fail-safe", "field", read("failsafe_inverter_s"), 0),
    Target("the plant's lag, p99, ms", "field", read("plant_lag_p99_ms"), 20),
    *_for_largest("field-largest", 200),
    Target("fault-hit reaction p99, ms", "field-faults", read("reaction_ms.fault_hit.p99"), 400),
    *_for_faults("field-faults"),
    Target("fault-hit reaction p99, ms", "faults-scattered", read("reaction_ms.fault_hit.p99"), 250),
    Target("reaction p99, ms", "cellular", read("reaction_ms.healthy.p99"), 350),
    Target("inverter-seconds in fail-safe", "cellular", read("failsafe_inverter_s"), 0),
    Target("packets 3 s after a failure heals, times normal", "quarter-core", read("recovery"), 1.5),
    Target("inverter-seconds in fail-safe", "quarter-core", read("failsafe_inverter_s")),
    *_for_traffic("calm", 0.5, 6, 0.4),
    *_for_traffic("field-curtailing", 1.5, 17, 1),
    *(Target("crossings timed", name, read("reading_steps.count")) for name in ("sum-jumps", "sum-drifts")),
    *(Target("a crossing to its last cut, p99, ms", name, read("reading_steps.p99")) for name in ("sum-jumps", "sum-drifts")),
    *(Target(f"{it}, times `sum-jumps`", "sum-drifts", against(f"reading_steps.{it}", "sum-jumps"), 1.25) for it in ("p50", "p99")),
    Target("reaction p99, times `one-team`", "two-teams", against("reaction_ms.healthy.p99", "one-team"), 1.25),
    *(
        target
        for name in ("harsh-poles-two-teams", "harsh-poles-backstop")
        for target in (
            Target("% of inverter-seconds in fail-safe", name, failsafe_percent, 0.5),
            Target("setpoints unlike the reference's at the end", name, read("violations.convergence"), 0),
        )
    ),
]

TARGETS = [
    Target("episodes", "healthy", read("reaction_ms.healthy.count")),
    Target("reaction p50, ms", "healthy", read("reaction_ms.healthy.p50")),
    Target("reaction p99, ms", "healthy", read("reaction_ms.healthy.p99"), 100),
    Target("largest feeder p99, ms", "healthy", read("reaction_ms.largest_feeder.p99"), 150),
    Target("slowest reaction, ms", "healthy", read("reaction_ms.healthy.max"), 1000),
    Target("frames a second into the busiest", "healthy", read("controller.frames_in_per_s.max"), 400),
    Target("median pole, kB/s", "healthy", read("controller.pole_bytes_per_s.median", 1000), 3),
    Target("busiest node, kB/s", "healthy", read("controller.bytes_per_s.max", 1000)),
    Target("all links, MB", "healthy", read("total_bytes", 1e6)),
    Target("median controller, MB resident", "healthy", read("controller.rss_mb.median"), 15),
    Target("median controller, % of a core", "healthy", read("controller.cpu_share.median", 0.01), 1),
    Target("busiest node, % of a core", "healthy", read("controller.cpu_share.max", 0.01)),
    Target("compile and plan, s", "healthy", read("plan_s"), 1),
    Target("start to every device controlled, s", "healthy", read("startup_s"), 20),
    Target("board with most inverters, MB resident", "held", read("largest_board.rss_mb"), 64),
    Target("board with most inverters, % of a core", "held", read("largest_board.cpu_share", 0.01), 25),
    *(
        target
        for name in ("faults-scattered", "faults-neighbours", "faults-roots", "kills-scattered")
        for target in _for_faults(name)
    ),
    Target("reaction p99, ms", "harsh", read("reaction_ms.healthy.p99"), 1000),
    Target("largest feeder p99, ms", "harsh", read("reaction_ms.largest_feeder.p99"), 1000),
    Target("% of inverter-seconds in fail-safe", "harsh", failsafe_percent, 0.25),
    *_for_largest("largest", 150),
    *_for_largest("largest-harsh", 1000),
    Target("bytes, times those of `curtailing`", "churn", against("total_bytes", "curtailing"), 1.25),
    Target("energy, % off `ideal`", "clouds", percent_off(against("energy_kwh", "clouds", "ideal")), 5),
    Target("bus-seconds over the limit", "clouds", read("over_limit_bus_s")),
    Target("the same, times `ideal`", "clouds", against("over_limit_bus_s", "clouds", "ideal"), 1.5),
    Target("a new program in force, slowest, ms", "deploy", in_force, 3000),
    Target("inverter-seconds in fail-safe", "deploy", read("failsafe_inverter_s"), 0),
    Target("a fact in force, slowest, ms", "fact", in_force, 1000),
    Target("inverter-seconds in fail-safe", "fact", read("failsafe_inverter_s"), 0),
    *_for_program("thermal"),
    *_for_program("backstop"),
    *(
        Target(f"`explain`, % off: {what}", name, misprediction(path), 20)
        for name in ("healthy", "held", "thermal", "backstop")
        for path, what in PREDICTED.items()
    ),
    *SECOND_ROUND,
]


def table(runs: list[Run], targets: list[Target] = TARGETS) -> str:
    """In Markdown, with a section for each size, the largest first."""
    settings = sorted(grouped(runs, lambda run: (run.sim, run.size)).items(), key=lambda it: (it[0][0], -it[0][1]))
    key = "Each figure is the median run, with the worst in brackets. **Bold** misses its target in some run."
    return "\n\n".join([key] + [_section(sim, size, its, targets) for (sim, size), its in settings]) + "\n"


def _section(sim, size, runs, targets):
    contenders = sorted(grouped(runs, lambda run: run.contender).items(), key=lambda pair: pair[0] in PEERS)
    labels = [LABELS.get(name, name) for name, _ in contenders]
    rows = [["scenario", "what", "target", *labels], ["---"] * (3 + len(labels))]
    for target in targets:
        cells = [_cell(target, its, runs) for _, its in contenders]
        if any(cells):
            rows.append([target.scenario, target.what, target.bound, *cells])
    for what, count in [("runs", lambda run: 1), ("void runs", lambda run: run.void), ("promises broken", _broken)]:
        rows.append(["all", what, "", *(number(sum(map(count, its))) for _, its in contenders)])
    seeds = ", ".join(str(seed) for seed in sorted({run.seed for run in runs}))
    lines = [f"## {size:,} controllers, {'simulated' if sim else 'on real processes'}", "", f"Seeds: {seeds}."]
    if noted := [run for run in runs if run["cores"] and not sim]:
        load = max(run["load_before"] for run in noted)
        lines.append(f"{noted[0]['cores']} cores; the load average before a run was at most {load:.0f}.")
    lines += ["", *("| " + " | ".join(row) + " |" for row in rows), ""]
    for run in (run for run in runs if run.void):
        lines.append(f"- Void: {run.contender}, {run.scenario}, seed {run.seed}: {'; '.join(run['void_reasons'])}.")
    return "\n".join(lines).rstrip()


def _broken(run):
    return sum((run["violations"] or {}).values())


def _cell(target, its_runs, all_runs):
    runs = counting([run for run in its_runs if run.scenario == target.scenario])
    figures = target.figures(runs, all_runs)
    if not figures:
        return ""
    worst = max(figures) if target.least is None else min(figures)
    text = number(statistics.median(figures)) + (f" ({number(worst)})" if len(figures) > 1 else "")
    return (f"**{text}**" if target.is_missed_by(figures) else text) + (" void" if runs[0].void else "")
