"""Figures that need the record of a run, and not just its report. Times are from second 0."""

import bisect
import csv
import itertools
import json
import math
import tomllib
from collections import Counter, defaultdict

from .results import number, spread

BIN_S = 0.2
# A step whose setpoints were still changing this soon before the next has not settled.
QUIET_S = 0.5


class Record:
    def __init__(self, folder, scenario=None):
        self.folder, self.scenario = folder, scenario
        self.run = json.loads((folder / "run.json").read_text())
        self.zero = self.run["second_0_at_s"]
        self.seconds = self.run["run"]["end"] / 1e6 - self.zero

    def rows(self, name):
        """Of a file whose first column is a time."""
        with open(self.folder / f"{name}.csv", newline="") as file:
            rows = csv.reader(file)
            next(rows)
            for at, *rest in rows:
                yield float(at) - self.zero, *rest

    def applied(self):
        for at, _, device, _, _, _, value, source, outcome, _ in self.rows("writes"):
            if outcome == "applied":
                yield at, device, float(value), source

    def changes(self):
        """The setpoints that differ from the device's last."""
        held = {}
        for at, device, value, _ in self.applied():
            if held.get(device) != value:
                held[device] = value
                yield at, device, value

    def changed_readings(self, name):
        """Those that differ from the device's last. There are ten million in a minute, so only these are parsed."""
        latest = {}
        with open(self.folder / "readings" / f"{name}.csv") as file:
            for line in file:
                at, device, values = line.split(",", 2)
                if latest.setdefault(device, values) != values:
                    latest[device] = values
                    yield float(at) - self.zero, device

    def has_sheet(self, table):
        return table in self.run["revisions"][0]["sheets"]

    def sheet(self, table):
        first = str(self.run["revisions"][0]["revision"])
        with open(self.folder / "revisions" / first / f"{table}.csv", newline="") as file:
            return list(csv.DictReader(file))


def steps(record):
    """For each step of the sun, the time until the last setpoint that it changes, in two senses.

    `first_ms`: until every device that moves has had a new setpoint. It may reflect only that device's own reading.
    `last_ms`: until the last change of any; None if they were still changing at the next step. Both count from the
    step itself, so they include up to 200 ms before a device next reports. After a fall the readings soon stop moving, and
    `last_ms` is mostly the system's delay. After a rise the limits feed back into them, and it is the control loop's.
    `swing_kw`: the most that one setpoint moved in the last second in which it could still have settled.
    """
    scenario = tomllib.loads(record.scenario.read_text())
    events = [event for event in scenario["event"] if event["do"] in ("sun", "freeze")]
    times = [event["at"] for event in events]
    firsts, lasts, closing = defaultdict(dict), {}, defaultdict(lambda: defaultdict(list))
    for at, device, value in record.changes():
        step = bisect.bisect(times, at) - 1
        if step + 1 < len(times) and -1 <= at - (times[step + 1] - QUIET_S) < 0:
            closing[step][device].append(value)
        firsts[step].setdefault(device, at)
        lasts[step] = at
    found, sun = [], scenario["sun"]
    for step, (event, following) in enumerate(zip(events, times[1:])):
        if step in lasts:
            first_ms, last_ms = (1000 * (at - event["at"]) for at in (max(firsts[step].values()), lasts[step]))
            last_ms = last_ms if lasts[step] < following - QUIET_S else None
            swing_kw = max((max(values) - min(values) for values in closing[step].values()), default=0)
            times_ms = dict(first_ms=first_ms, last_ms=last_ms)
            found.append(dict(rise=event["to"] > sun, devices=len(firsts[step]), swing_kw=swing_kw, **times_ms))
        sun = event["to"]
    return found


def slowest(found, key, rise):
    times = [float("inf") if step[key] is None else step[key] for step in found or [] if step["rise"] == rise]
    return max(times, default=None)


def tell_steps(found):
    def tell(rise):
        return ", ".join(f"{key} {number(slowest(found, key + '_ms', rise))}" for key in ("first", "last"))

    return f"worst of {len(found)} steps, ms: falls {tell(False)}; rises {tell(True)}"


def reading_steps(record):
    """From each step in a played-back reading, as its device took it, to the last setpoint that it changes, in ms.

    Nothing else moves, so every change in its scope until the next step there is this one's. The scope is the feeder, or
    under a cap the whole grid. A step that changes nothing is infinite.
    """
    feeder_of = {bus["id"]: None if record.has_sheet("cap") else bus["feeder"] for bus in record.sheet("bus")}
    scope_of = {inverter["id"]: feeder_of[inverter["bus"]] for inverter in record.sheet("inverter")}
    times, lasts = defaultdict(list), {}
    for at, device in record.changed_readings("power"):
        times[scope_of[device]].append(at)
    for at, device, _ in record.changes():
        scope = scope_of[device]
        lasts[scope, bisect.bisect(times[scope], at) - 1] = at
    starts = [((scope, step), at) for scope, its in times.items() for step, at in enumerate(its)]
    return spread(round(1000 * (lasts.get(step, math.inf) - at), 1) for step, at in starts)


def crossings(record):
    """From the reading that takes a feeder's solar over its first line's rating, to the last inverter's cut, in ms.

    A cut is a limit below the inverter's reading. One that has not come within 2 s is infinite.
    """
    feeder_of = {bus["id"]: bus["feeder"] for bus in record.sheet("bus")}
    feeder_of_inverter = {inverter["id"]: feeder_of[inverter["bus"]] for inverter in record.sheet("inverter")}
    rating = {feeder_of[row["bus"]]: float(row["kw"]) for row in record.sheet("rating")}
    readings = ((at, device, float(kw), "reading") for at, device, kw, *_ in record.rows("readings/power"))
    latest, total, waiting, times = {}, Counter(), {}, []
    for at, device, kw, source in sorted([*readings, *record.applied()]):
        feeder = feeder_of_inverter[device]
        if source == "reading":
            before = total[feeder]
            total[feeder], latest[device] = before + kw - latest.get(device, 0), kw
            if before <= rating[feeder] < total[feeder] and at > 0:
                times.append(math.inf)
                waiting[feeder] = len(times) - 1, at, {name for name, its in feeder_of_inverter.items() if its == feeder}
        elif source == "rule" and feeder in waiting and kw < latest.get(device, 0):
            index, start, uncut = waiting[feeder]
            uncut.discard(device)
            if not uncut and at - start < 2:
                times[index] = min(times[index], round(1000 * (at - start), 1))
    return spread(times)


def recovery(record):
    """All controllers' packets in the first whole second that starts 3 s after a failure has healed, at the worst, as a
    multiple of those in the second before that failure."""
    by_controller = [usage["packets_by_second"] for usage in record.run["run"]["usage"].values()]
    by_controller += record.run["field"]["packets_by_second"].values()
    packets = [sum(second) for second in itertools.zip_longest(*by_controller, fillvalue=0)]
    down, ratios = 0, []
    for at, do, _ in record.rows("faults"):
        # Packets are counted by the seconds of the plant's own clock.
        at += record.zero
        change = (do in ("kill", "pause", "cut")) - (do in ("restart", "resume", "heal"))
        if change > 0 and not down:
            normal = packets[max(0, int(at) - 1)]
        down += change
        if change < 0 and not down and math.ceil(at + 4) <= record.zero + record.seconds:
            ratios.append(packets[math.ceil(at + 3)] / normal)
    return max(ratios, default=None)


def timeline(record):
    """Controllers down and inverters in fail-safe as time goes, with each episode's start and reaction time."""
    down, failing, sources = Counter(), Counter(), {}
    for at, do, _ in record.rows("faults"):
        down[int(at / BIN_S)] += (do in ("kill", "pause", "cut")) - (do in ("restart", "resume", "heal"))
    for at, device, _, source in record.applied():
        failing[max(0, int(at / BIN_S))] += (source != "rule") - (sources.get(device, "rule") != "rule")
        sources[device] = source

    def running(changes):
        total = 0
        return [total := total + changes[index] for index in range(int(record.seconds / BIN_S))]

    spans = [(episode["start"], episode["end"]) for episode in record.run["episodes"]]
    episodes = [(start / 1e6 - record.zero, end and (end - start) / 1000) for start, end in spans]
    return dict(down=running(down), failsafe=running(failing), episodes=episodes)


def largest_board(record):
    """What the controller with the most inverters of its own cost."""
    owners = {bus["id"]: bus["controller"] for bus in record.sheet("bus")}
    [(name, inverters)] = Counter(owners[inverter["bus"]] for inverter in record.sheet("inverter")).most_common(1)
    usage = record.run["run"]["usage"][name]
    rss_mb = max((resident / 1e6 for _, resident in usage["resident"]), default=None)
    cpu_share = usage["cpu_s"] and usage["cpu_s"] / record.seconds
    return dict(name=name, inverters=inverters, rss_mb=rss_mb, cpu_share=cpu_share)
