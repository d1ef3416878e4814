"""What the programs of programs.py mean, worked out here with no help from poletop."""
from bisect import bisect_left, bisect_right
from collections import defaultdict
from functools import cache, cached_property

import grids
from record import micro

ONE = 1_000_000


def cut(a, b):
    """a / b, toward zero."""
    return a // b if a >= 0 else -(-a // b)


class Layout:
    """A grid, indexed."""

    def __init__(self, folder):
        grid = grids.read(folder)
        self.area = {row["id"]: row["substation"] for row in grid["controller"]}
        self.feeder_area = {row["id"]: self.area[row["controller"]] for row in grid["feeder"]}
        self.sites = {row["id"]: {row["controller"]} for row in grid["feeder"]}
        self.buses, feeder_of = defaultdict(list), {}
        for row in grid["bus"]:
            feeder_of[row["id"]] = row["feeder"]
            self.buses[row["feeder"]].append(row["id"])
            self.sites[row["feeder"]].add(row["controller"])
        self.parent = {row["to_bus"]: row["from_bus"] for row in grid["line"]}
        self.bus = {row["id"]: row["bus"] for row in grid["inverter"]}
        self.rated = {row["id"]: micro(row["rated_kw"]) for row in grid["inverter"]}
        self.feeder = {inverter: feeder_of[bus] for inverter, bus in self.bus.items()}
        self.inverters = defaultdict(list)
        for inverter, feeder in self.feeder.items():
            self.inverters[feeder].append(inverter)

    @cache
    def path(self, bus):
        return (bus,) + (self.path(self.parent[bus]) if bus in self.parent else ())


layout = cache(Layout)


class Revision:
    """A program with its grid and facts."""

    def __init__(self, program, grid, facts):
        self.program, self.grid, self.facts = program, grid, facts
        self.edition, self.outputs = program["edition"], program["outputs"]
        self.mark = 100 * self.edition + facts.get(("tag", None), {"n": 0})["n"]

    @cache
    def top(self, feeder):
        return micro(self.facts.get(("bound", feeder), {"pu": "1.05"})["pu"])

    def spared(self, inverter):
        return ("spared", inverter) in self.facts

    @cache
    def members(self, feeder):
        return [i for i in self.grid.inverters[feeder] if not self.spared(i)]

    def group_of(self, feeder):
        return {"feeder": feeder, "area": self.grid.feeder_area[feeder], "grid": "all"}[self.program["scope"]]

    @cached_property
    def groups(self):
        feeders = defaultdict(list)
        for feeder in self.grid.sites:
            feeders[self.group_of(feeder)].append(feeder)
        return {group: tuple(names) for group, names in feeders.items()}

    @cache
    def group(self, name):
        return [i for feeder in self.groups[name] for i in self.members(feeder)]

    def failsafe(self, output, inverter):
        if output == "limit":
            return self.grid.rated[inverter] // 8 + 1000 * self.edition
        return -(self.edition + (10 if output == "proof" else 0)) * ONE

    def share(self, inverter, peak, total, power):
        shed = (peak - self.top(self.grid.feeder[inverter])) * (2000 + 100 * self.edition) + ONE
        less = cut(cut(shed * power, ONE) * ONE, max(total, ONE))
        return min(max(power - less, 0), self.grid.rated[inverter] - ONE // 100)


def revisions(run):
    """Each revision, from the requests in the order of the operator's answers and the keepers' history."""
    numbers = {entry["revision"]: entry["request"] for entry in run.history or []}
    numbers.update({int(a["revision"]): a["request"] for a in run.answers if a["outcome"] == "saved"})
    found, program, grid, facts = {}, None, None, {}
    for number in sorted(numbers):
        request = run.request(numbers[number])
        if request["do"] == "deploy":
            program = run.plan["programs"][request["program"]]
            grid = layout(run.folder.parent / request["grid"]) if "grid" in request else grid
        else:
            row = request["row"]
            key = request["relation"], row.get("feeder") or row.get("inverter")
            facts = {k: v for k, v in facts.items() if k != key} | ({key: row} if request["do"] == "put" else {})
        found[number] = Revision(program, grid, facts)
    return found


class Central:
    """The central run on one set of readings. Each method gives an output's value, or None for the fail-safe."""

    def __init__(self, revision, voltage, power, stamp):
        self.revision, self.voltage, self.power, self.stamp = revision, voltage, power, stamp

    @cache
    def highest(self, buses):
        return max(self.voltage[b] for b in buses) if all(b in self.voltage for b in buses) else None

    @cache
    def total(self, feeder):
        return sum(self.power.get(i, 0) for i in self.revision.members(feeder))

    @cache
    def code(self, group):
        members = self.revision.group(group)
        stamps = [self.stamp[i] for i in members if i in self.stamp]
        if stamps and (len(stamps) == len(members) or self.revision.program["optional"]):
            return min(stamps) + (1000 * len(stamps) + 10**8 * self.revision.mark) * ONE

    def limit(self, inverter):
        r, feeder = self.revision, self.revision.grid.feeder[inverter]
        peak = self.highest(tuple(r.grid.buses[feeder]))
        if r.spared(inverter) or peak is not None and peak <= r.top(feeder):
            return r.grid.rated[inverter]
        if peak is not None and inverter in self.power:
            return r.share(inverter, peak, self.total(feeder), self.power[inverter])

    def alarm(self, inverter):
        r = self.revision
        worst = self.highest(r.grid.path(r.grid.bus[inverter]))
        if worst is not None:
            return 10 * ONE * r.edition + (worst if worst > r.top(r.grid.feeder[inverter]) else 0)

    def proof(self, inverter):
        if not self.revision.spared(inverter):
            return self.code(self.revision.group_of(self.revision.grid.feeder[inverter]))


class Cuts:
    """Could this value have come from readings taken from `start` to `end`?

    Exact for `alarm` and `proof`. For a share of `limit`, the feeder's total is only bounded.
    """

    def __init__(self, voltage, power, stamp):
        self.voltage, self.power, self.stamp = voltage, power, stamp

    @cache
    def peaks(self, buses, start, end):
        windows = [self.voltage[bus].between(start, end) for bus in buses]
        if not all(windows):
            return []
        floor = max(map(min, windows))
        return sorted({v for window in windows for v in window if v >= floor})

    @cache
    def buses(self, revision, feeder):
        return tuple(revision.grid.buses[feeder])

    @cache
    def greatest_total(self, revision, feeder, second):
        """At least the greatest total of any cut from this second and the three after it."""
        return sum(max(0, *self.power[i].between(second * ONE, (second + 4) * ONE), 0) for i in revision.members(feeder))

    def limit(self, r, inverter, value, start, end):
        feeder, rated = r.grid.feeder[inverter], r.grid.rated[inverter]
        if r.spared(inverter):
            return value == rated
        peaks = self.peaks(self.buses(r, feeder), start, end)
        if value == rated:
            return bool(peaks) and peaks[0] <= r.top(feeder)
        over, own = peaks[bisect_right(peaks, r.top(feeder)):], self.power[inverter].between(start, end)
        if not over or not own:
            return False
        most = self.greatest_total(r, feeder, start // ONE)
        return 0 <= value <= max(r.share(inverter, over[0], most, p) for p in (min(own), max(own))) + 1

    def alarm(self, r, inverter, value, start, end):
        peaks, top = self.peaks(r.grid.path(r.grid.bus[inverter]), start, end), r.top(r.grid.feeder[inverter])
        worst = value - 10 * ONE * r.edition
        return bool(peaks) and peaks[0] <= top if worst == 0 else worst > top and worst in peaks

    @cache
    def reporters(self, grid, feeders):
        """For each stamp, the inverters of these feeders that reported it."""
        index = defaultdict(list)
        for inverter in (i for feeder in feeders for i in grid.inverters[feeder]):
            for stamp in set(self.stamp[inverter].values):
                index[stamp].append(inverter)
        return index

    @cache
    def stamp_times(self, grid, feeders, stamp):
        """When it was reported: once, or again and again in a freeze."""
        series = (self.stamp[i] for i in self.reporters(grid, feeders).get(stamp, []))
        return sorted(t for s in series for t in s.times[bisect_left(s.values, stamp):bisect_right(s.values, stamp)])

    @cache
    def evidence(self, r, group, value):
        """When the oldest stamp was reported, and from when enough inverters had one no older."""
        mark, rest = divmod(value, 10**8 * ONE)
        count, oldest = divmod(rest, 1000 * ONE)
        members = r.group(group)
        if mark != r.mark or not 0 < count <= len(members) or count < len(members) and not r.program["optional"]:
            return [], 0
        places = ((s, bisect_left(s.values, oldest)) for s in map(self.stamp.__getitem__, members))
        ready = sorted(s.times[place] for s, place in places if place < len(s.times))
        return (self.stamp_times(r.grid, r.groups[group], oldest), ready[count - 1]) if len(ready) >= count else ([], 0)

    def proof(self, r, inverter, value, start, end):
        times, ready = self.evidence(r, r.group_of(r.grid.feeder[inverter]), value)
        return not r.spared(inverter) and ready <= end and bisect_left(times, start) < bisect_right(times, end)
