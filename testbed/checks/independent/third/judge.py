"""Judges a record against the promises: `python3 judge.py CASE/record`. promises.md names each check."""
import json
import sys
from bisect import bisect_right
from collections import Counter, defaultdict
from functools import cache
from multiprocessing import Pool
from pathlib import Path

import evaluator
from record import SECOND, Run, micro, parse_write, read_readings, read_writes

FRESH = 2 * SECOND


class Verdict:
    def __init__(self):
        self.checked, self.broken, self.examples = Counter(), Counter(), defaultdict(list)
        self.reactions = []

    def check(self, name, holds, *evidence):
        self.checked[name] += 1
        if not holds:
            self.broken[name] += 1
            if len(self.examples[name]) < 3:
                self.examples[name].append(" ".join(map(str, evidence)))

    def add(self, other):
        self.checked += other.checked
        self.broken += other.broken
        self.reactions += other.reactions
        for name, examples in other.examples.items():
            self.examples[name] = (self.examples[name] + examples)[:3]

    def summary(self):
        return {"checked": self.checked, "broken": self.broken, "examples": self.examples,
                "slowest_reaction_ms": max(self.reactions, default=0) // 1000}


def overlaps(spans, start, end):
    return any(span[0] <= end and span[1] >= start for span in spans)


def judge_saves(run, verdict):
    kept = defaultdict(list)
    for entry in run.history or []:
        kept[entry["request"]].append(entry["revision"])
    saved = [a for a in run.answers if a["outcome"] == "saved"]
    for a in run.answers:
        numbers = kept[a["request"]]
        if a["outcome"] == "saved":
            verdict.check("saved", numbers == [int(a["revision"])], a, numbers)
            earlier = [int(b["revision"]) for b in saved if micro(b["answered_s"]) < micro(a["sent_s"])]
            verdict.check("save_order", max(earlier, default=0) < int(a["revision"]), a)
        else:
            verdict.check("refused_or_once", len(numbers) <= (a["outcome"] == "unknown"), a, numbers)


class Share:
    """Judges the inverters of some feeders."""

    def __init__(self, run, index, count):
        self.run, self.verdict, self.revisions = run, Verdict(), evaluator.revisions(run)
        self.grid = grid = evaluator.layout(run.folder.parent / "grid")
        self.feeders = sorted(grid.sites, key=lambda f: (-len(grid.inverters[f]), f))[index::count]
        self.inverters = {i for f in self.feeders for i in grid.inverters[f]}
        wide = any(p["scope"] != "feeder" for p in run.plan["programs"].values())
        self.readings = [read_readings(run.folder, "voltage", {b for f in self.feeders for b in grid.buses[f]}),
                         read_readings(run.folder, "power", self.inverters),
                         read_readings(run.folder, "stamp", grid.rated if wide else self.inverters)]
        self.cuts = evaluator.Cuts(*self.readings)
        self.changes = run.changes()
        sent = {a["request"]: micro(a["sent_s"]) for a in run.answers}
        self.sent = {entry["revision"]: sent[entry["request"]] for entry in run.history or []}
        self.bad_links = list(run.spans("links"))
        self.mutes = list(run.spans("mute"))
        self.lulls = [lull for start, end, _ in run.spans("freeze") if (lull := self.lull(start, end))]

    def lull(self, start, end):
        """From when to when every setpoint must be right in this freeze, and the central run that says what is."""
        end -= SECOND // 20
        disturbances = self.run.outages + self.changes + self.bad_links
        due = max([0] + [span[1] + 5 * SECOND for span in disturbances if span[0] < end])
        still = []
        for kind in self.readings:
            still.append({})
            for device, series in kind.items():
                last = bisect_right(series.times, end) - 1
                if last < 0:
                    continue
                if series.times[last] > end - SECOND:
                    still[-1][device] = series.values[last]
                    while last and series.values[last - 1] == series.values[last]:
                        last -= 1
                due = max(due, series.times[last] + 3 * SECOND)
        due = max([due] + [stop + 3 * SECOND for _, stop, _ in self.mutes if stop < end])
        revision = self.revisions[max(n for n in self.revisions if self.sent.get(n, 0) < end)]
        self.verdict.check("has_lull", due < end, "no lull in the freeze at", start)
        return (due, end, evaluator.Central(revision, *still)) if due < end else None

    def judge(self):
        lines = read_writes(self.run.folder, self.inverters)
        outputs = {output for r in self.revisions.values() for output in r.outputs}
        for feeder in self.feeders:
            limits = {}
            for inverter in self.grid.inverters[feeder]:
                for output in outputs:
                    writes = [parse_write(line) for line in lines.pop((output, inverter), [])]
                    applied = [w for w in writes if w.outcome == "applied"]
                    held = list(zip(applied, [w.at for w in applied[1:]] + [self.run.end]))
                    self.order(writes, output, inverter)
                    self.values(held, output, inverter)
                    self.convergence(held, output, inverter)
                    self.availability(held, output, inverter)
                    if output == "limit":
                        limits[inverter] = held
            if limits and self.run.plan["timely"]:
                self.deadline(feeder, limits)
            evaluator.Cuts.peaks.cache_clear()
        return self.verdict

    def order(self, writes, *where):
        check, last, lapsed, seen = self.verdict.check, None, False, set()
        for w in writes:
            if w.source == "lapse":
                lapsed = True
                continue
            if last:
                check("order", w.version > last.version and w.revision >= last.revision, where, last, w)
                again = (not lapsed and last.outcome == "applied" and w.controller != last.controller
                         and (w.revision, w.value, w.source) == (last.revision, last.value, last.source))
                check("duplicate", w.version not in seen and not again, where, last, w)
            last, lapsed = w, False
            seen.add(w.version)

    def values(self, held, output, inverter):
        check, possible = self.verdict.check, getattr(self.cuts, output)
        for w, until in held:
            r = self.revisions.get(w.revision)
            known = r and self.sent.get(w.revision, 0) <= w.at and output in r.outputs and inverter in r.grid.rated
            check("revision", known, output, inverter, w)
            if not known:
                continue
            if w.source != "rule":
                check("failsafe_value", w.value == r.failsafe(output, inverter), output, inverter, w)
                continue
            if output == "proof":
                check("one_cut_one_revision", w.value // 10**14 == r.mark, inverter, w)
            check("fresh_cut", possible(r, inverter, w.value, w.at - FRESH, w.at), output, inverter, w)
            # Renewals: it needs fresh readings at each second that it is held, and until its lease would end.
            kept = until <= w.expires + SECOND // 50 and possible(r, inverter, w.value, w.expires - FRESH, min(until, w.expires))
            for at in range((w.at // SECOND + 1) * SECOND, min(until, w.expires), SECOND):
                kept = kept and possible(r, inverter, w.value, at - FRESH, at)
            check("fresh_while_held", kept or w.at > self.run.end, output, inverter, w, "until", until)

    def convergence(self, held, output, inverter):
        for due, end, central in self.lulls:
            r, during = central.revision, [w for w, until in held if w.at <= end and until > due]
            if output not in r.outputs or inverter not in r.grid.rated:
                self.verdict.check("retired", all(w.source != "rule" for w in during), output, inverter, during[:1])
                continue
            value = getattr(central, output)(inverter)
            right = (r.failsafe(output, inverter), False) if value is None else (value, True)
            wrong = [w for w in during if (w.value, w.source == "rule") != right]
            self.verdict.check("convergence", during and not wrong, output, inverter, "due", due, right, wrong[:2])

    @cache
    def outages(self, feeders):
        sites = {site for r in self.revisions.values() for f in feeders for site in r.grid.sites[f]}
        return [outage for outage in self.run.outages if outage[2] in sites]

    @cache
    def living_host(self, feeders, start, end):
        """With at most two controllers of each area out, every site has one of its hosts."""
        mine = {self.grid.feeder_area[f] for f in feeders}
        out = {name for a, b, name in self.run.outages if a <= end and b >= start and self.grid.area[name] in mine}
        return max(Counter(self.grid.area[name] for name in out).values(), default=0) <= 2

    def excused(self, start, end):
        """Bad links, silent devices, or a change amid faults: the documents allow fail-safes then."""
        return (overlaps(self.bad_links + self.mutes, start, end)
                or overlaps(self.changes[1:], start, end) and overlaps(self.run.outages, start - 5 * SECOND, end))

    def availability(self, held, output, inverter):
        """A fail-safe needs a failure in its own scope, and with a living host it ends within 5 s."""
        revisions = self.revisions.values()
        if output == "proof" and any(r.spared(inverter) for r in revisions):
            return
        if not all(output in r.outputs and inverter in r.grid.rated for r in revisions):
            return
        feeder, first = self.grid.feeder[inverter], self.revisions[1]
        feeders = first.groups[first.group_of(feeder)] if output == "proof" else (feeder,)
        needless, prolonged, since = [], [], None
        for w, until in held:
            since = None if w.source == "rule" else since or w.at
            if since and self.run.zero + SECOND < w.at < self.run.end:
                start = since - 5 * SECOND
                if not overlaps(self.outages(feeders), start, w.at) and not self.excused(start, w.at):
                    needless.append(w)
                end = since + 5 * SECOND
                if until > end and self.living_host(feeders, start, end) and not self.excused(start, end):
                    prolonged.append(w)
        self.verdict.check("contained", not needless, output, inverter, needless[:2])
        self.verdict.check("rehomed", not prolonged, output, inverter, prolonged[:2])

    def deadline(self, feeder, limits):
        """From each rising edge of a square wave until every sharing inverter holds a computed cut."""
        for start, end, event in self.run.spans("oscillate"):
            for bus in set(event["buses"]) & set(self.grid.buses[feeder]) if event["period"] >= 6 else []:
                series = self.readings[0][bus]
                for at, before, value in zip(series.times[1:], series.values, series.values[1:]):
                    if not (start <= at < end - 3 * SECOND and before < 1_040_000 and value > 1_070_000):
                        continue
                    if not self.living_host((feeder,), at - 5 * SECOND, at + SECOND):
                        continue
                    slowest = max(self.cut_time(i, held, at) for i, held in limits.items()) - at
                    self.verdict.reactions.append(slowest)
                    hit = overlaps(self.outages((feeder,)), at - 5 * SECOND, at + SECOND)
                    self.verdict.check("deadline_hit" if hit else "deadline_healthy", slowest <= SECOND, feeder, at, slowest)

    def cut_time(self, inverter, held, at):
        if any(r.spared(inverter) or inverter not in r.grid.rated for r in self.revisions.values()):
            return at
        cuts = (w for w, until in held if until > at and w.source == "rule" and w.revision in self.revisions
                and w.value < self.revisions[w.revision].grid.rated[inverter])
        return max(at, next((w.at for w in cuts), self.run.end))


def judge_share(folder, index, count):
    return Share(Run(folder), index, count).judge()


def judge(folder, processes=1):
    verdict = Verdict()
    judge_saves(Run(folder), verdict)
    with Pool(processes) as pool:
        for part in pool.starmap(judge_share, [(folder, i, processes) for i in range(processes)]):
            verdict.add(part)
    return verdict.summary()


if __name__ == "__main__":
    print(json.dumps(judge(Path(sys.argv[1]), int(sys.argv[2]) if sys.argv[2:] else 1)))
