"""Judges a record against the promises of promises.md. It knows nothing but the record."""
from bisect import bisect
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from itertools import pairwise
from multiprocessing import get_context

from . import changes, directives, keys, lulls, saves, service, setpoints, shapes, states, strict
from .revisions import Revisions
from .spans import overlaps
from .verdict import Verdict

SOME_LAG_S, MOST_LAG_S = 0.1, 0.25
WORKERS = 4
_shared = []  # The record and its revisions, which the workers inherit.

CHECKS = [lulls.convergence, lulls.watching,
          setpoints.probes, setpoints.cuts, setpoints.order, setpoints.writers, setpoints.lapses, setpoints.silent_sensors,
          setpoints.starts_and_stops, setpoints.restarts, setpoints.revoked_nodes,
          service.reactions, service.steadiness, service.completeness, service.processes, service.wrong_lines,
          states.counts, states.timers, states.holds, states.commands, shapes.writes, shapes.at_rest,
          saves.outcomes, saves.turns, saves.reads, saves.required_outcomes, saves.lifetimes, saves.keepers_rejoin, *strict.CHECKS, *changes.CHECKS,
          keys.retired_keys]


def judge(record, checks=None):
    verdict = Verdict(record)
    verdict.notes += [_load(record), _harm(record)]
    if record.of("end"):
        _shared[:] = record, Revisions(record)
        checks = checks or directives.CHECKS * record.setup.get("dispatch", False) + CHECKS
        with ProcessPoolExecutor(min(WORKERS, len(checks)), get_context("fork")) as pool:
            for checked, failures, notes in pool.map(_apply, checks):
                verdict.checked += checked
                verdict.notes += notes
                for row, cases in failures.items():
                    verdict.failures[row] += cases
    verdict.void = _why_void(record, verdict)
    return verdict


def _apply(check):
    verdict = Verdict(_shared[0])
    check(*_shared, verdict)
    return verdict.checked, verdict.failures, verdict.notes


def report(verdict):
    print(verdict)
    return 2 if verdict.void else 1 if verdict.broken() else 0


def _load(record):
    seconds = list(pairwise(record.of("load")))
    busy = sorted(1 - (b["idle"] - a["idle"]) / (b["all"] - a["all"]) for a, b in seconds) or [0]
    packets = sorted((b["packets"] - a["packets"]) / (b["t"] - a["t"]) for a, b in seconds) or [0]
    return (f"In the median second the cores were {busy[len(busy) // 2]:.0%} busy, with {packets[len(packets) // 2]:.0f} packets; "
            f"at worst {busy[-1]:.0%}, and {packets[-1]:.0f}.")


def _harm(record):
    """Shows whether the faults were felt."""
    starts = [episode["t"] for episode in record.of("episode")]
    counts = Counter(bisect(starts, new.t) for (_, output), writes in record.writes.items() if output == "probe"
                     for old, new in pairwise(writes) if old.source == "rule" != new.source)
    return f"Times that an inverter failed safe, in each episode: {', '.join(str(counts[n + 1]) for n in range(len(starts)))}."


def _why_void(record, verdict):
    """A short stall voids a run only if it may have broken a case: one within 5 s of it, or one at the end of its lull."""
    if not record.of("end"):
        return "the run did not end"
    times = {t for failures in verdict.failures.values() for t, _ in failures}
    spans = [(t - 5, t + 5) for t in times] + [(lull["since"], lull["t"]) for lull in record.of("lull") if lull["t"] in times]
    for who, lags in (("recorder", record.lags), ("relay", [(e["t"], e["lag"]) for e in record.of("relay")])):
        for t, lag in lags:
            if lag > MOST_LAG_S or (lag > SOME_LAG_S and overlaps(spans, t, t)):
                return f"the {who} was {lag:.3f} s late at {t:.1f} s; try fewer controllers"
