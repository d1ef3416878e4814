"""The third round's targets: a row for each, and a summary in plain text."""

import statistics
from collections.abc import Iterator
from pathlib import Path

import tomllib

from .results import PEERS, Run, counting, grouped, number
from .targets import Target, against, read, table

# What `third-round` stands for.
SCENARIOS = [
    "field",
    "field-largest",
    "busy",
    "field-faults",
    "field-first-hosts",
    "busy-faults",
    "cellular",
    "harsh-field",
    "wired",
    "ordinary-day",
    "bad-day",
    "field-dense",
    "calm",
    "field-churn",
    "surge-calm",
    "surge-busy",
    "field-lossy",
    "slow-meters",
]
HEALTHY_P99 = "reaction_ms.healthy.p99"
GATEWAY_BYTES = "gateway_bytes_per_s.mean"
PERCENT = 0.01


def surge(packets_by_second: list[int], scenario: Path) -> dict[str, float]:
    """Packets in the worst second of a surge, and 2 to 4 s after it, as multiples of the 4 s before it.

    The report's seconds are the plant's, and begin up to a second later than the scenario's.
    """
    event = next(it for it in tomllib.loads(scenario.read_text())["event"] if "extra_delay_ms" in it)
    start, end = int(event["at"]), int(event["at"] + event["for"])
    normal = statistics.mean(packets_by_second[start - 5 : start - 1])
    peak, after = max(packets_by_second[start - 1 : end + 2]), statistics.mean(packets_by_second[end + 2 : end + 4])
    return {"peak": peak / normal, "after": after / normal}


def _reaction(scenario: str, most: float | None) -> Iterator[Target]:
    yield Target("episodes", scenario, read("reaction_ms.healthy.count"), least=1000)
    yield Target("p99, ms", scenario, read(HEALTHY_P99), most)
    yield from _service(scenario)


def _service(scenario: str, least: float | None = None, most: float | None = None) -> Iterator[Target]:
    """Every reaction time has these beside it, since a system in fail-safe starts no slow episode."""
    yield Target(
        "% of offered in 1 s, by inverters", scenario, read("offered.within_1s_by_inverters", PERCENT), least=least
    )
    yield Target("% in fail-safe, of servable", scenario, read("servable.failsafe_share", PERCENT), most)


def _faults(scenario: str, allowance: float = 1) -> Iterator[Target]:
    yield Target("episodes, first host alone failed", scenario, read("reaction_ms.first_host_failed.count"), least=100)
    yield Target(
        "p99, first host alone failed, ms", scenario, read("reaction_ms.first_host_failed.p99"), 150 * allowance
    )
    yield Target("p99, a host failed, ms", scenario, read("reaction_ms.host_failed.p99"), 200 * allowance)
    yield Target("slowest, a host failed, ms", scenario, read("reaction_ms.host_failed.max"), 600 * allowance)
    yield from _service(scenario, most=0)


def _day(scenario: str, most_in_failsafe: float) -> Iterator[Target]:
    yield Target("episodes offered", scenario, read("offered.count"), least=1000)
    yield Target("% of offered in 1 s", scenario, read("offered.within_1s", PERCENT))
    yield from _service(scenario, 99, most_in_failsafe)
    yield Target("a gateway, B/s", scenario, read(GATEWAY_BYTES))


def _busiest(scenario: str) -> Target:
    return Target("busiest board, all links, kB/s", scenario, read("controller.all_bytes_per_s.max", 1000), 200)


TARGETS = [
    *_reaction("field", 60),
    Target("p99, times Central's", "field", against(HEALTHY_P99, "field", "central-straight"), 1),
    _busiest("field"),
    Target("largest feeder's episodes", "field-largest", read("reaction_ms.largest_feeder.count"), least=100),
    Target("largest feeder's p99, ms", "field-largest", read("reaction_ms.largest_feeder.p99"), 110),
    Target("p99, ms", "busy", read(HEALTHY_P99), 100),
    Target("a gateway, B/s", "busy", read(GATEWAY_BYTES), 700),
    _busiest("busy"),
    Target("CPU for each packet, µs", "busy", read("controller.cpu_us_per_packet"), 25),
    Target("cores of all controllers", "busy", read("controller.cores")),
    *_faults("field-faults"),
    *_faults("field-first-hosts"),
    *_faults("busy-faults", 1.5),
    *_reaction("cellular", 155),
    Target("a gateway, B/s", "cellular", read(GATEWAY_BYTES), 800),
    Target("p99, ms", "harsh-field", read(HEALTHY_P99), 750),
    *_service("harsh-field", most=0.1),
    *_reaction("wired", 60),
    Target("median pole's link, kB/s", "wired", read("controller.pole_bytes_per_s.median", 1000), 1.5),
    *_day("ordinary-day", 0.1),
    *_day("bad-day", 0.5),
    *_reaction("field-dense", None),
    Target("p99, times `field`", "field-dense", against(HEALTHY_P99, "field"), 1.1),
    Target("a gateway, B/s", "calm", read(GATEWAY_BYTES), 200),
    Target("board of 800, % of a core", "field-churn", read("largest_board.cpu_share", PERCENT), 8),
    Target("busiest board, % of a core", "field-churn", read("controller.cpu_share.max", PERCENT)),
    *(
        Target(what, scenario, read(f"surge.{key}"), most)
        for scenario in ("surge-calm", "surge-busy")
        for what, key, most in (("packets at the peak, times normal", "peak", 4), ("the same 2 s after", "after", 1.1))
    ),
    *_reaction("field-lossy", None),
    Target("p99, times Central's", "field-lossy", against(HEALTHY_P99, "field-lossy", "central-straight"), 0.5),
    Target("p99, ms", "slow-meters", read(HEALTHY_P99)),
    *_service("slow-meters"),
]


def tables(runs: list[Run]) -> str:
    """In Markdown: the earlier targets, and then this round's if any of its scenarios was run."""
    ours = [run for run in runs if run.scenario in SCENARIOS]
    return table(runs) + (f"\n# The third round\n\n{table(ours, TARGETS)}" if ours else "")


def summary(runs: list[Run]) -> str:
    """A line for each scenario, with every figure that has a target. A figure is the median of the runs."""
    ours = [run for run in runs if run.contender not in PEERS and run.scenario in SCENARIOS]
    lines, met, judged = [], 0, 0
    for (contender, scenario, size, sim), its in grouped(
        ours, lambda it: (it.contender, it.scenario, it.size, it.sim)
    ).items():
        counted, told = counting(its), []
        for target in (it for it in TARGETS if it.scenario == scenario and it.bound):
            if figures := target.figures(counted, runs):
                has_missed = counted[0].void or target.is_missed_by(figures)
                met, judged = met + (not has_missed), judged + 1
                told.append(
                    f"{target.what} {number(statistics.median(figures))} ({'MISSES ' * has_missed}{target.bound})"
                )
        void = f", {count} of {len(its)} void" if (count := sum(run.void for run in its)) else ""
        lines.append(
            f"{contender} {scenario}, {size:,}{' simulated' * sim}{void}: {'; '.join(told) or 'nothing judged'}"
        )
    return "\n".join([*lines, f"{met} of {judged} targets met."]) if lines else ""
