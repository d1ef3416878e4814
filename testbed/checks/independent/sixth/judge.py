"""The checks of one area's devices, and of the operator's requests. promises.md says what each stands for."""

from bisect import bisect_right
from collections import Counter, defaultdict
from functools import cached_property

from record import FRESH, Readings
from reference import ONE, Model, is_cut, number, program_of
from schedules import HIGHEST_CEILING

DEADLINE = ONE
STILL_ALLOWANCE, FAULT_ALLOWANCE = 3 * ONE, 5 * ONE
REMOVAL_ALLOWANCE = 3_500_000
REPORT_PERIOD = 200_000
EXAMPLES = 5


class Verdict:
    def __init__(self):
        self.cases, self.failed = Counter(), Counter()
        self.examples, self.reactions, self.notes = defaultdict(list), defaultdict(list), Counter()

    def check(self, name, holds, *evidence):
        self.cases[name] += 1
        if not holds:
            self.failed[name] += 1
            if len(self.examples[name]) < EXAMPLES:
                self.examples[name].append(" ".join(map(str, evidence)))

    def add(self, other):
        self.cases += other.cases
        self.failed += other.failed
        self.notes += other.notes
        for name, examples in other.examples.items():
            self.examples[name] = (self.examples[name] + examples)[:EXAMPLES]
        for kind, times in other.reactions.items():
            self.reactions[kind] += times


def judge_saves(run, verdict):
    kept = defaultdict(list)
    for revision, id in run.history:
        kept[id].append(revision)
    saved = [request for request in run.requests if request.outcome == "saved"]
    for request in run.requests:
        found = kept.pop(request.id, [])
        right = {"saved": found == [request.revision], "refused": not found, "unknown": len(found) <= 1}[request.outcome]
        verdict.check("saved", right, request, "is in the history as", found)
        verdict.notes[f"requests {request.outcome}"] += 1
    verdict.check("saved", not kept, "nobody asked for", dict(kept))
    for request in saved:
        overtaken = [other for other in saved if other.answered < request.sent and other.revision >= request.revision]
        verdict.check("save_order", not overtaken, request, "is not after", overtaken[:1])


def lulls(run):
    """For each freeze: its start, when setpoints are due, its end, and the revision then in force."""
    placed = {revision: id for revision, id in run.history} | {r.revision: r.id for r in run.requests if r.outcome == "saved"}
    for start, end in run.plan["lulls"]:
        start, end = run.at(start), min(run.at(end), run.end) - REPORT_PERIOD
        asked = {request.id: request for request in run.requests if request.sent < end}
        upsets = [o.end for o in run.outages if o.start < end] + [request.answered for request in asked.values()]
        revision = max(revision for revision, id in placed.items() if id in asked)
        yield start, max(start + STILL_ALLOWANCE, max(upsets) + FAULT_ALLOWANCE), end, revision


class Area:
    def __init__(self, run, name, series, writes):
        self.run, self.name, self.writes = run, name, writes
        self.readings, self.verdict = Readings(series), Verdict()
        models = {grid: Model(run.grids[grid], name) for grid in run.grids}
        self.programs = {number: program_of(revision, models[revision.grid]) for number, revision in run.revisions.items()}
        self.applied = {key: [write for write in all if write.outcome == "applied"] for key, all in writes.items()}
        self.times = {key: [write.at for write in applied] for key, applied in self.applied.items()}
        self.outages = [o for o in run.outages if run.grids["grid"].area_of("controller", o.controller) == name]
        self.lulls = list(lulls(run))
        self.check = self.verdict.check

    def judge(self):
        for key, writes in self.writes.items():
            self.judge_sequence(key, writes)
            applied = self.applied[key]
            for write, before, after in zip(applied, [None] + applied, applied[1:] + [None]):
                self.judge_setpoint(key, write, before, after.at if after else self.run.end)
        for lull in self.lulls:
            self.judge_convergence(*lull)
        self.judge_reactions()
        return self.verdict

    def held(self, key, start, end):
        """The setpoints that a device held between two moments. None stands for having had none."""
        times = self.times.get(key, [])
        first, last = bisect_right(times, start), bisect_right(times, end)
        return ([] if first else [None]) + self.applied.get(key, [])[max(first - 1, 0):last]

    def troubled(self, start, end):
        return any(outage.start <= end and start <= outage.end for outage in self.outages)

    def current(self, start, end):
        """The revisions that a device might follow between two moments, if each takes 5 s at most to arrive."""
        answers = [r.revision for r in self.run.requests if r.outcome == "saved" and r.answered + FAULT_ALLOWANCE < start]
        return [self.programs[n] for n, r in self.run.revisions.items() if n >= max(answers, default=0) and r.sent <= end]

    def judge_sequence(self, key, writes):
        seen, last, running = set(), None, None
        for write in writes:
            if write.source != "lapse":
                self.check("duplicate", write.version not in seen, key, write)
                seen.add(write.version)
                if last:
                    self.check("order", write.version > last.version and write.revision >= last.revision, key, last, write)
                if running and write.controller != running.controller:
                    same = (write.revision, write.value, write.source) == (running.revision, running.value, running.source)
                    self.check("repeat_after_failover", not same, key, running, write)
                last = write
            running = write if write.source != "lapse" and write.outcome == "applied" else None

    def judge_setpoint(self, key, write, before, until):
        revision, program = self.run.revisions.get(write.revision), self.programs.get(write.revision)
        known = revision and revision.sent <= write.at and program.has(*key)
        self.check("known_revision", known, key, write)
        if not known:
            return
        if write.source != "rule":
            self.judge_failsafe(key, write, before, program)
            return
        self.check("mixed", not program.mixed(*key, write.value), key, write)
        self.check("lease", until <= write.expires, key, write, "was held until", until)
        doubt = program.doubt(*key, write.value, self.readings, write.at)
        self.check("fresh_when_written", not doubt, key, write, doubt)
        silent = any(start < write.at < end for group in program.needs(*key)
                     for start, end in self.readings.silences(group, FRESH, self.run.end))
        self.check("silence", not silent, key, write, "was written with a sensor silent")
        for at in (*range(write.at + ONE, until, ONE), until):
            self.judge_held(key, write, program, at)

    def judge_held(self, key, write, program, at):
        """A lease that is still running must still rest on fresh readings, under its revision or a later one."""
        def doubt(program):
            if any(start < at < end for group in program.needs(*key) for start, end in self.readings.silences(group, FRESH, self.run.end)):
                return "a sensor has been silent for 2 s"
            return program.doubt(*key, write.value, self.readings, at)

        reason = doubt(program)
        if reason:
            later = [p for n, p in self.programs.items() if n > write.revision and self.run.revisions[n].sent <= at]
            if any(p.has(*key) and not p.mixed(*key, write.value) and not doubt(p) for p in later):
                reason = None
        self.check("fresh_while_held", not reason, key, write, "at", at, reason)

    def judge_failsafe(self, key, write, before, program):
        self.check("failsafe_value", write.value == program.failsafe(*key), key, write)
        if not before or before.source != "rule" or not self.run.zero < write.at:
            return
        settled = max((revision for _, due, end, revision in self.lulls if due < end and due < write.at), default=0)
        declared = {p.failsafe(*key) for n, p in self.programs.items()
                    if n >= settled and self.run.revisions[n].sent <= write.at and p.has(*key)}
        self.check("failsafe_value", write.value in declared or not declared, key, write, "is from before revision", settled)
        cause = self.cause_of_failsafe(key, write.at, program)
        self.check("needless_failsafe", cause, key, before, write)
        self.verdict.notes[f"fail-safes: {cause}"] += 1

    def cause_of_failsafe(self, key, at, program):
        programs = self.current(at, at) + [program]
        if not all(p.has(*key) for p in programs):
            return "device or output removed"
        if any(start <= at <= end + FRESH for p in programs for group in p.needs(*key)
               for start, end in self.readings.silences(group, ONE - REPORT_PERIOD, self.run.end)):
            return "silent sensor"
        if self.troubled(at - FAULT_ALLOWANCE, at):
            return "fault in area"
        return None if self.run.plan["standard_links"] else "bad links"

    def judge_convergence(self, start, due, end, revision):
        if due >= end:
            self.verdict.notes["area-lulls too short to judge"] += 1
            return
        still = {}
        for sensor in self.readings.series:
            if values := self.readings.between(sensor, start + REPORT_PERIOD, end):
                assert min(values) == max(values), f"{sensor} moved in a lull"
                still[sensor] = values[0]
        expected = self.programs[revision].exact(still)
        for key, (value, source) in expected.items():
            held = self.held(key, due, end)
            wrong = [w for w in held if not w or w.value != value or (w.source == "rule") != (source == "rule")]
            self.check("convergence", not wrong, key, "from", due, "should be", value, source, "of revision", revision, "not", wrong[:1])
            self.verdict.notes["fail-safes expected in lulls"] += source != "rule"
            self.verdict.notes["cuts expected in lulls"] += source == "rule" and key[0] == "limit" and is_cut(value)
        for key in self.writes.keys() - expected.keys():
            self.judge_let_go(key, due, end, revision)

    def judge_let_go(self, key, due, end, revision):
        """What a revision lacks holds no computed value until a request is sent that brings it back."""
        since = due
        if key[0] in self.programs[revision].devices:
            since = min(end, max(due, self.removed_at(key, due, revision) + REMOVAL_ALLOWANCE))
            self.verdict.notes["removed devices" + (" allowed past due" if since > due else "")] += 1
        returns = [self.run.revisions[n].sent for n, p in self.programs.items() if n > revision and p.has(*key)]
        until = max(end, min(returns, default=self.run.end))
        computed = [w for w in self.held(key, since, until) if w and w.source == "rule"]
        self.check("let_go", not computed, key, "is not in revision", revision, "but from", since, "to", until, "holds", computed[:1])

    def site(self, key, revision):
        grid = self.run.grids[self.run.revisions[revision].grid]
        output, device = key
        if output == "tally":
            return grid.feeder[device]["controller"]
        return grid.bus[grid.inverter[device]["bus"] if output == "limit" else device]["controller"]

    def removed_at(self, key, due, revision):
        """By when a device's last site had a slice without it: its first write under such a revision, or else `due`."""
        last = max((n for n, p in self.programs.items() if n < revision and p.has(*key)), default=None)
        if last is None:
            return 0
        site = self.site(key, last)
        return min([due] + [at for (other, n), at in self.first_writes.items() if other == site and n > last])

    @cached_property
    def first_writes(self):
        """{(site, revision): when the site first wrote under it}"""
        first = {}
        for key, writes in self.writes.items():
            for n, at in {w.revision: w.at for w in reversed(writes) if w.source != "lapse"}.items():
                if n in self.programs and self.programs[n].has(*key):
                    place = self.site(key, n), n
                    first[place] = min(at, first.get(place, at))
        return first

    def over_voltages(self):
        """Each (time, bus) at which a bus passed every ceiling and stayed there for over 1 s, the first of its feeder."""
        ceiling, last = number(HIGHEST_CEILING), {}
        edges = []
        for (name, bus), (times, values) in self.readings.series.items():
            if name == "voltage" and max(values) > ceiling:
                edges += [(at, bus) for at, before, now in zip(times[1:], values, values[1:]) if before <= ceiling < now
                          and min(self.readings.between((name, bus), at, at + DEADLINE + REPORT_PERIOD)) > ceiling]
        for at, bus in sorted(edges):
            feeder = self.run.grids["grid"].bus[bus]["feeder"]
            if self.run.zero < at < self.run.end - 3 * ONE and at - last.get(feeder, 0) > ONE:
                last[feeder] = at
                yield at, bus

    def judge_reactions(self):
        for at, bus in self.over_voltages():
            programs = self.current(at, at + DEADLINE)
            waits = {}
            for inverter in set.intersection(*(program.cut_by(bus) for program in programs)):
                key = ("limit", inverter)
                if any(start <= at + DEADLINE and at <= end for p in programs for group in p.needs(*key)
                       for start, end in self.readings.silences(group, ONE - REPORT_PERIOD, self.run.end)):
                    continue
                cuts = [w.at for w in self.held(key, at, at + 3 * ONE) if w and w.source == "rule" and is_cut(w.value)]
                waits[inverter] = max(0, cuts[0] - at) if cuts else 3 * ONE
            if not any(waits.values()):
                continue
            slowest = max(waits, key=waits.get)
            if any(area == self.name and self.run.at(start) - DEADLINE <= at <= self.run.at(end) for area, start, end in self.run.plan["excused"]):
                kind = "excused"
            else:
                kind = "fault in area" if self.troubled(at - FRESH, at + DEADLINE) else "healthy"
                self.check("deadline", waits[slowest] <= DEADLINE, kind, self.name, bus, "went over at", at,
                           f"(second {(at - self.run.zero) / ONE:.2f});", slowest, "waited", waits[slowest] // 1000, "ms")
            self.verdict.reactions[kind].append(waits[slowest] // 1000)
