"""The record of one run, with times in microseconds and values in millionths."""
import json
import tomllib
from array import array
from bisect import bisect_left, bisect_right
from collections import defaultdict, namedtuple
from functools import cache
from sys import intern

from grid import Grid, read_csv
from reference import ONE, Revision, number

Write = namedtuple("Write", "at controller revision version value source outcome expires")
ENDS = {"restart": "kill", "resume": "pause", "heal": "cut", "heal_devices": "cut_devices"}


def fixed(text):
    return int(text.replace(".", "")) if text[-7:-6] == "." else number(text)


class Series:
    """One device's readings of one input."""

    def __init__(self, width=0):
        self.at, self.columns = array("q"), [array("q") for _ in range(width)]

    def row(self, index):
        return tuple(column[index] for column in self.columns)

    def between(self, start, end):
        return range(bisect_left(self.at, start), bisect_right(self.at, end))

    def gaps(self, longer_than, end):
        times = [0, *self.at, end]
        return [(a, b) for a, b in zip(times, times[1:]) if b - a > longer_than]


def load_readings(path):
    devices = defaultdict(Series)
    if path.exists():
        with open(path) as file:
            next(file)
            for line in file:
                at, name, *values = line.rstrip().split(",")
                series = devices.get(name) or devices.setdefault(name, Series(len(values)))
                series.at.append(fixed(at))
                for column, value in zip(series.columns, values):
                    column.append(fixed(value))
    return devices


def load_writes(path):
    writes = defaultdict(list)
    with open(path) as file:
        next(file)
        for line in file:
            at, output, device, by, revision, version, value, source, outcome, expires = line.rstrip("\n").split(",")
            writes[output, device].append(Write(fixed(at), intern(by), int(revision), int(version), fixed(value),
                                                intern(source), intern(outcome), fixed(expires or at)))
    return writes


class Record:
    def __init__(self, folder):
        record = folder / "record"
        self.scenario = tomllib.loads((folder / "scenario.toml").read_text())
        self.load_grid = cache(lambda name: Grid(folder / name))
        self.grid = self.load_grid("grid")
        run = json.loads((record / "run.json").read_text())["run"]
        self.zero, self.end = run["zero"], run["end"]
        self.history = {row["request"]: row["revision"] for row in run["history"] or []}
        self.readings = {name: load_readings(record / "readings" / f"{name}.csv") for name in ("voltage", "power", "stamp")}
        self.writes = load_writes(record / "writes.csv")
        self.final = read_csv(record / "final.csv")
        self.faults = [(fixed(row["at_s"]), row["do"], row["controller"]) for row in read_csv(record / "faults.csv")]
        self.requests = read_csv(record / "operator.csv")
        for request in self.requests:
            request["sent"] = fixed(request["sent_s"])
            request["answered"] = fixed(request["answered_s"]) if request["answered_s"] else self.end
        self.revisions, self.asked_at = self.replay()

    def events(self, *kinds):
        return [event for event in self.scenario["event"] if event["do"] in kinds]

    def clock(self, seconds):
        return self.zero + round(seconds * ONE)

    def replay(self):
        """Each revision, from the scenario's own requests. The keepers' history only places the unanswered ones."""
        events, placed = [None, *self.events("put", "delete", "deploy")], {}
        for request in self.requests:
            revision = int(request["revision"]) if request["outcome"] == "saved" else self.history.get(request["request"])
            if revision and request["outcome"] != "refused":
                placed[revision] = events[int(request["request"].split("-")[1])], request["sent"]
        state, revisions = Revision(self.scenario["program"], self.grid, {}), {}
        for revision, (event, _) in sorted(placed.items(), key=lambda item: item[0]):
            state = revisions[revision] = state.after(event, self.load_grid) if event else state
        return revisions, {revision: sent for revision, (_, sent) in placed.items()}

    def outages(self):
        """(controller, kind, from, until) for each kill, pause and cut."""
        begun, spans = {}, []
        for at, do, controller in self.faults:
            if do in ENDS.values():
                begun.setdefault((controller, do), at)
            for kind in (ENDS.get(do), "pause" if do == "restart" else None):  # killed while paused: no resume
                if (controller, kind) in begun:
                    spans.append((controller, kind, begun.pop((controller, kind)), at))
        return spans + [(controller, do, at, self.end) for (controller, do), at in begun.items()]

    def held(self, *outputs):
        """(output, device, write, until, revision) for each value that a device held, lapses included."""
        for (output, device), writes in self.writes.items():
            if not outputs or output in outputs:
                applied = [w for w in writes if w.outcome == "applied" or w.source == "lapse"]
                for write, until in zip(applied, [w.at for w in applied[1:]] + [self.end]):
                    revision = self.revisions.get(write.revision)
                    if revision and device in revision.devices(output):
                        yield output, device, write, until, revision
