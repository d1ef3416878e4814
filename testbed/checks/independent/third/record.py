"""Reads a run's record. Times are microseconds and values millionths, so all is exact."""
import csv
import json
from array import array
from bisect import bisect_left, bisect_right
from collections import defaultdict, namedtuple

SECOND = 1_000_000
Write = namedtuple("Write", "at controller revision version value source outcome expires")
ENDS = {"restart": "kill", "resume": "pause", "heal": "cut", "heal_devices": "cut_devices"}


def micro(text):
    whole, _, part = str(text).partition(".")
    return int(whole + part.ljust(6, "0")[:6])


class Series:
    """One device's readings."""

    def __init__(self):
        self.times, self.values = array("q"), array("q")

    def between(self, start, end):
        return self.values[bisect_left(self.times, start):bisect_right(self.times, end)]


def read_readings(folder, name, wanted):
    series = defaultdict(Series)
    path = folder / "readings" / f"{name}.csv"
    if path.exists():
        with open(path) as file:
            next(file)
            for line in file:
                cells = line.split(",")
                if cells[1] in wanted:
                    one = series[cells[1]]
                    one.times.append(micro(cells[0]))
                    one.values.append(micro(cells[2].rstrip()))
    return series


def read_writes(folder, wanted):
    """The lines for each (output, device), in order. They are left as text, which is smaller."""
    lines = defaultdict(list)
    with open(folder / "writes.csv") as file:
        next(file)
        for line in file:
            _, output, device, _ = line.split(",", 3)
            if device in wanted:
                lines[output, device].append(line)
    return lines


def parse_write(line):
    at, _, _, controller, revision, version, value, source, outcome, expires = line.rstrip().split(",")
    return Write(micro(at), controller, int(revision), int(version), micro(value), source, outcome, micro(expires))


class Run:
    """All but the readings and the writes: what was planned, asked, answered and broken."""

    def __init__(self, folder):
        self.folder = folder
        self.plan = json.load(open(folder.parent / "plan.json"))
        run = json.load(open(folder / "run.json"))["run"]
        self.zero, self.end, self.history = run["zero"], run["end"], run["history"]
        self.answers = list(csv.DictReader(open(folder / "operator.csv")))
        self.outages = list(self.read_outages())

    def request(self, name):
        return self.plan["requests"][int(name.rsplit("-", 1)[1])]

    def spans(self, kind):
        """(start, end, event) for each planned event of this kind."""
        for event in self.plan["events"]:
            if event["do"] == kind:
                start = self.zero + round(event["at"] * SECOND)
                yield start, min(self.end, start + round(event.get("for", 1e6) * SECOND)), event

    def read_outages(self):
        """(start, end, controller). A stepped clock or a full disk is no outage, and excuses nothing."""
        since = {}
        for row in csv.DictReader(open(self.folder / "faults.csv")):
            at, name = micro(row["at_s"]), row["controller"]
            if row["do"] in ENDS.values():
                since.setdefault((row["do"], name), at)
            elif (ENDS.get(row["do"]), name) in since:
                yield since.pop((ENDS[row["do"]], name)), at, name
        for (_, name), start in since.items():
            yield start, self.end, name

    def changes(self):
        """(sent, answered) for each request that took effect."""
        kept = {entry["request"] for entry in self.history or []}
        return [(micro(a["sent_s"]), micro(a["answered_s"]) if a["answered_s"] else self.end)
                for a in self.answers if a["outcome"] == "saved" or a["request"] in kept]
