"""Runs that have been made: each a report, and the notes that `benches/run` keeps beside it."""

import json
import math
import statistics
from collections.abc import Callable, Iterable
from typing import Any, TypeVar

Item = TypeVar("Item")
PEERS = ("central", "central-straight", "textbook", "ideal")
# Parts of the names of scenarios in which some fail-safes and late reactions are expected.
ROUGH = ("harsh", "mesh", "ordinary-day", "bad-day", "changing-day", "surge", "lossy", "slow-meters")


class Run:
    contender: str
    scenario: str
    size: int
    seed: int
    sim: bool
    void: bool

    def __init__(self, report):
        """A report with no notes is taken to be of the scenario that it is named after, as in healthy.json."""
        self.path, notes = report, report.with_name("notes.json")
        self.figures = json.loads(report.read_text()) if report.exists() else {"void_reasons": ["it did not finish"]}
        size, sim = self.figures.get("controllers"), self.figures.get("simulated")
        self.figures |= dict(contender=report.resolve().parent.name, scenario=report.stem, size=size, sim=sim)
        self.figures |= json.loads(notes.read_text()) if notes.exists() else {}
        for key in ("contender", "scenario", "size", "seed", "sim"):
            setattr(self, key, self.figures[key])
        self.void = self.figures.get("void", True)

    def troubles(self):
        """What should not have happened. On slow links a few fail-safes and late reactions are expected."""
        found = list(self.figures.get("void_reasons", []))
        found += [f"{count} violations of {check}" for check, count in (self["violations"] or {}).items() if count]
        if not any(slow in self.scenario for slow in ROUGH):
            late = sum(self[f"reaction_ms.{kind}.over_1s"] or 0 for kind in ("healthy", "fault_hit"))
            found += [f"{late} reactions over 1 s"] * bool(late)
            found += [f"{seconds:.1f} inverter-seconds in fail-safe" for seconds in [self["failsafe_inverter_s"]] if seconds]
        return found

    def __getitem__(self, path):
        """As in run["controller.rss_mb.max"]. None if it was not measured."""
        holder, value = None, self.figures
        for key in path.split("."):
            holder, value = value, value.get(key) if value else None
        is_unanswered = value is None and path.startswith("reaction_ms") and holder and holder["count"]
        return math.inf if is_unanswered else value


def load(paths):
    """From report files, and from folders that `benches/run` wrote."""
    folders = [path for path in paths if path.is_dir()]
    kept = [notes.with_name("report.json") for folder in folders for notes in sorted(folder.rglob("notes.json"))]
    return [Run(path) for path in kept + [path for path in paths if path not in folders]]


def grouped(runs: Iterable[Item], key: Callable[[Item], Any]) -> dict[Any, list[Item]]:
    groups: dict[Any, list[Item]] = {}
    for run in runs:
        groups.setdefault(key(run), []).append(run)
    return groups


def counting(runs: list[Run]) -> list[Run]:
    """Void runs are shown only where there is no other."""
    return [run for run in runs if not run.void] or runs


def prediction(plan):
    """From `poletop explain --format json`, under the names that a report has for the same figures."""
    return dict(
        frames_in_per_s=dict(max=max((site["frames_in_per_s"] for site in plan["busiest"]), default=0)),
        bytes_per_s=dict(max=max((s["bytes_in_per_s"] + s["bytes_out_per_s"] for s in plan["busiest"]), default=0)),
        pole_bytes_per_s=dict(median=plan["median_pole_bytes_per_s"]),
    )


def ratio(amount, base):
    if amount is None or base is None:
        return None
    return amount / base if base else math.inf if amount else 1.0


def number(value: float | None) -> str:
    if value is None or math.isinf(value):
        return "-" if value is None else "never"
    return f"{value:,.0f}" if abs(value) >= 100 else f"{value:.3g}"


def spread(times):
    """In the shape that a report gives to reaction times."""
    times = sorted(times)
    shares = dict(p50=0.5, p90=0.9, p99=0.99, max=1)
    ranks = {name: times[math.ceil(share * len(times)) - 1] if times else None for name, share in shares.items()}
    return dict(count=len(times), **ranks, all=times)


def tell_spread(found):
    ranks = ", ".join(f"{name} {number(found[name])}" for name in ("p50", "p90", "p99", "max"))
    return f"{found['count']} timed, ms: {ranks}"


def _own_times(run):
    """What a scenario was made to time, where that is not the reaction of every feeder."""
    if run.scenario.startswith("largest") and run["reaction_ms"]:
        return run["reaction_ms.largest_feeder.all"] + [math.inf] * run["reaction_ms.largest_feeder.unanswered"]
    return run["reading_steps.all"]


def pooled(runs):
    """A line for each such scenario and contender, over all its runs: one alone may have too few times for a p99."""
    groups = grouped(filter(_own_times, runs), lambda run: (run.contender, run.scenario, run.size, run.sim))
    return [
        f"{contender} {scenario}, {size:,}{' simulated' * sim}, {len(its)} runs, {sum(run.void for run in its)} void: "
        + tell_spread(spread(ms for run in counting(its) for ms in _own_times(run)))
        for (contender, scenario, size, sim), its in groups.items()
    ]


def headline(runs):
    def median(its, path, unit=1):
        values = [run[path] / unit for run in its if run[path] is not None]
        return number(statistics.median(values) if values else None)

    def tell(its):
        scenario = "healthy" if any(run.scenario == "healthy" for run in its) else its[0].scenario
        size = max(run.size for run in its if run.scenario == scenario)
        chosen = counting([run for run in its if (run.scenario, run.size) == (scenario, size)])
        times = [ms for run in chosen for ms in _own_times(run) or []]
        reaction = tell_spread(spread(times)) if times else f"p99 {median(chosen, 'reaction_ms.healthy.p99')} ms"
        return (
            f"{its[0].contender} {scenario}, {size:,}: {reaction},"
            f" busiest {median(chosen, 'controller.bytes_per_s.max', 1000)} kB/s,"
            f" {median(chosen, 'total_bytes', 1e6)} MB in all, {sum(run.void for run in its)} of {len(its)} void"
        )

    return "; ".join(map(tell, grouped(runs, lambda run: run.contender).values()))
