"""Reads a record, one substation area at a time. Times are microseconds on the plant's clock."""

import csv
import json
import shutil
from bisect import bisect_left, bisect_right
from collections import defaultdict, namedtuple

from grid import Grid
from reference import ONE, number

FRESH = 2 * ONE
STEP = 100_000
CHUNK_BYTES = 32 << 20

Write = namedtuple("Write", "at controller revision version value source outcome expires")
Request = namedtuple("Request", "id sent answered outcome revision change")
Revision = namedtuple("Revision", "sent program grid facts")
Outage = namedtuple("Outage", "start end controller")


def millionths(text):
    assert text[-7] == ".", text
    return int(text.replace(".", ""))


def rows(path):
    with open(path, newline="") as file:
        return list(csv.DictReader(file))


class Run:
    """All but the readings and writes. Revisions are worked out from the schedule's own requests."""

    def __init__(self, folder):
        self.folder = folder
        self.plan = json.loads((folder / "plan.json").read_text())
        facts = json.loads((folder / "record/run.json").read_text())["run"]
        self.zero, self.end = facts["zero"], facts["end"]
        self.history = [(entry["revision"], entry["request"]) for entry in facts["history"]]
        self.requests = [self.request(row) for row in rows(folder / "record/operator.csv")]
        assert len(self.requests) == len(self.plan["requests"]), "not every request was sent"
        self.revisions = self.replay()
        self.grids = {name: Grid(folder / name) for name in {r.change.get("grid", "grid") for r in self.requests}}
        self.outages = self.pair(rows(folder / "record/faults.csv"))
        self.areas = sorted(self.grids["grid"].by_area("feeder"))

    def at(self, second):
        return self.zero + number(second)

    def request(self, row):
        change = self.plan["requests"][int(row["request"].rpartition("-")[2])]
        assert change["do"] == row["do"] and row["what"].startswith(change.get("program") or change["relation"]), row
        answered = number(row["answered_s"]) if row["answered_s"] else self.end
        return Request(row["request"], number(row["sent_s"]), answered, row["outcome"], int(row["revision"] or 0), change)

    def replay(self):
        """What operators were told comes first. The keepers' history only places requests that had no answer."""
        by_id = {request.id: request for request in self.requests}
        log = {revision: by_id[id] for revision, id in self.history if id in by_id and by_id[id].outcome == "unknown"}
        log |= {request.revision: request for request in self.requests if request.outcome == "saved"}
        revisions, program, grid, facts = {}, None, None, {}
        for revision, request in sorted(log.items()):
            change = request.change
            if change["do"] == "deploy":
                program, grid = change["program"], change.get("grid", grid)
            else:
                key, *rest = change["row"].values()
                table = {k: v for k, v in facts.get(change["relation"], {}).items() if k != key}
                if change["do"] == "put":
                    table[key] = rest[0] if rest else True
                facts = facts | {change["relation"]: table}
            revisions[revision] = Revision(request.sent, program, grid, facts)
        return revisions

    def pair(self, faults):
        ends = {"restart": "kill", "resume": "pause", "heal": "cut", "heal_devices": "cut_devices"}
        began, outages = {}, []
        for fault in faults:
            at, do, controller = number(fault["at_s"]), fault["do"], fault["controller"]
            if do in ends.values():
                began.setdefault((do, controller), at)
            elif do in ends and (ends[do], controller) in began:
                outages.append(Outage(began.pop((ends[do], controller)), at, controller))
        return outages + [Outage(at, self.end, controller) for (_, controller), at in began.items()]


def split_chunk(job):
    path, start, column, area_of, out = job
    lines = defaultdict(list)
    with open(path, "rb") as file:
        file.seek(start)
        file.readline()  # the header, or a line that the chunk before has
        size = start + CHUNK_BYTES - file.tell()
        for line in (file.read(size) + file.readline()).splitlines() if size >= 0 else ():
            lines[area_of[line.split(b",", column + 1)[column]]].append(line)
    for area, own in lines.items():
        (out / f"{area}.{path.stem}.{start:015}").write_bytes(b"\n".join(own))


def split_by_area(run, pool):
    out = run.folder / "areas"
    shutil.rmtree(out, ignore_errors=True)
    out.mkdir()
    area_of = {key.encode(): grid.area_of(table, key) for grid in run.grids.values()
               for table in ("feeder", "bus", "inverter") for key in getattr(grid, table)}
    files = [(run.folder / "record/writes.csv", 2)] + [(path, 1) for path in (run.folder / "record/readings").iterdir()]
    pool.map(split_chunk, [(path, start, column, area_of, out) for path, column in files
                           for start in range(0, path.stat().st_size, CHUNK_BYTES)], 1)


def area_rows(run, area, name):
    for path in sorted((run.folder / "areas").glob(f"{area}.{name}.*")):
        for line in path.read_text().split("\n"):
            yield line.split(",")


def read_writes(run, area):
    """{(output, device): writes, in the order of arrival}"""
    writes = defaultdict(list)
    for at, output, device, controller, revision, version, value, source, outcome, expires in area_rows(run, area, "writes"):
        writes[output, device].append(Write(millionths(at), controller, int(revision), int(version), millionths(value),
                                            source, outcome, millionths(expires) if expires else 0))
    return writes


def read_series(run, area):
    """{(input, device): (times, values)}"""
    series = defaultdict(lambda: ([], []))
    for name in ("voltage", "power", "stamp"):
        for row in area_rows(run, area, name):
            times, values = series[name, row[1]]
            times.append(millionths(row[0]))
            values.append(millionths(row[2]))
    return dict(series)


class Readings:
    """Questions about the readings that were fresh at a moment. Those of a group round it outward to 0.1 s."""

    def __init__(self, series):
        self.series = series
        self.known = {}

    def remember(self, key, work):
        if key not in self.known:
            self.known[key] = work()
        return self.known[key]

    def between(self, sensor, start, end):
        times, values = self.series.get(sensor, ((), ()))
        return values[bisect_left(times, start):bisect_right(times, end)]

    def span(self, sensor, at):
        fresh = self.between(sensor, at - FRESH, at)
        return fresh and (min(fresh), max(fresh))

    def fresh(self, group, step):
        return [self.between(sensor, step * STEP - FRESH, (step + 1) * STEP) for sensor in group]

    def bounds(self, group, at, combine):
        """The least and greatest `combine` of one fresh reading from each sensor, or None if one has none."""
        def work():
            fresh = self.fresh(group, at // STEP)
            return (combine(map(min, fresh)), combine(map(max, fresh))) if all(fresh) else None
        return self.remember((combine, group, at // STEP), work)

    def optional_sum(self, group, at):
        """How many sensors are heard, the least sum of them all, and the greatest sum of any of them."""
        def work():
            fresh = [values for values in self.fresh(group, at // STEP) if values]
            return len(fresh), sum(map(min, fresh)), sum(max(0, *values) for values in fresh)
        return self.remember(("optional", group, at // STEP), work)

    def reported(self, group, value, at):
        """Whether a sensor of the group reported this very value in the 2 s before `at`. It is not rounded."""
        def work():
            moments = defaultdict(list)
            for sensor in group:
                for time, reported in zip(*self.series.get(sensor, ((), ()))):
                    moments[reported].append(time)
            return moments
        return any(at - FRESH <= time <= at for time in self.remember(("moments", group), work).get(value, ()))

    def silences(self, group, longer, end):
        """Each (from, until) in which some sensor's latest reading was more than `longer` old."""
        def work():
            found = []
            for sensor in group:
                times = [-longer, *self.series.get(sensor, ((), ()))[0], end]
                found += [(a + longer, b) for a, b in zip(times, times[1:]) if b - a > longer]
            return found
        return self.remember(("silences", group, longer), work)
