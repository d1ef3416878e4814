"""A run's record, as arrays. Times are microseconds and values millionths, so all is exact."""

import io
import json
import re
import tomllib
from types import SimpleNamespace

import numpy as np

from schedules import rows

S = 1_000_000
NEVER = 1 << 28  # later than any run ends
BEGINS = {"kill": "restart", "pause": "resume", "cut": "heal", "cut_devices": "heal_devices"}


def micro(text):
    return round(float(text) * S)


def load(path, header, types):
    """Every number in these files has six places, so dropping the point gives millionths."""
    first, _, body = path.read_bytes().partition(b"\n")
    assert first.decode().startswith(header), first
    body = body.replace(b".", b"").replace(b",\n", b",0\n")
    return np.loadtxt(io.BytesIO(body), dtype=types, delimiter=",", usecols=range(len(types)), ndmin=1)


def index(names, wanted):
    names = np.array(names, "S12")
    order = np.argsort(names)
    found = order[np.searchsorted(names, wanted, sorter=order)]
    assert (names[found] == wanted).all()
    return found


def by_device(**columns):
    order = np.lexsort((columns["at"], columns["device"]))
    return SimpleNamespace(**{name: column[order] for name, column in columns.items()})


class Record:
    """Devices are numbered with the inverters first, then the buses. Each has one output."""

    def __init__(self, folder):
        self.scenario = tomllib.loads((folder / "scenario.toml").read_text())
        self.keepers = json.loads((folder / "keepers.json").read_text())
        run = json.loads((folder / "record/run.json").read_text())["run"]
        self.zero, self.end, self.history = run["zero"], run["end"], run["history"]
        self.read_grid(folder / "grid")
        self.read_devices(folder / "record")
        self.read_operator(folder / "record")

    def read_grid(self, grid):
        feeders, buses, inverters = (rows(grid / f"{t}.csv") for t in ("feeder", "bus", "inverter"))
        self.feeders = {f["id"]: n for n, f in enumerate(feeders)}
        self.controllers = [{f["controller"]} for f in feeders]
        feeder_of = {bus["id"]: self.feeders[bus["feeder"]] for bus in buses}
        for bus in buses:
            self.controllers[feeder_of[bus["id"]]].add(bus["controller"])
        self.names = [row["id"] for row in inverters + buses]
        self.feeder = np.array([feeder_of[i["bus"]] for i in inverters] + list(feeder_of.values()))
        self.rated = np.array([micro(i["rated_kw"]) for i in inverters] + [0] * len(buses))
        self.is_bus = np.arange(len(self.names)) >= len(inverters)
        self.is_post = np.isin(self.names, [name for row in rows(grid / "post.csv") for name in row.values()])

    def read_devices(self, record):
        for name in ("voltage", "power", "stamp"):
            t = load(record / f"readings/{name}.csv", "at_s,", [("at", "i8"), ("id", "S12"), ("value", "i8")])
            device = index(self.names, t["id"])
            keep = self.is_post[device] if name == "stamp" else slice(None)
            setattr(self, name, by_device(device=device[keep], at=t["at"][keep], value=t["value"][keep]))
        header = "at_s,output,device,controller,revision,version,value,source,outcome,expires_s"
        types = "i8 S1 S12 S8 i8 i8 i8 S1 S1 i8".split()
        t = load(record / "writes.csv", header, list(zip(header.split(","), types)))
        self.writes = by_device(
            device=index(self.names, t["device"]), at=t["at_s"], expires=t["expires_s"], rule=t["source"] == b"r",
            lapse=t["source"] == b"l", applied=t["outcome"] == b"a",
            **{name: t[name] for name in ("controller", "revision", "version", "value")})

    def read_operator(self, record):
        self.requests = rows(record / "operator.csv")
        self.outages, faults = [], rows(record / "faults.csv")
        for n, fault in enumerate(faults):
            if fault["do"] in BEGINS:
                ending = BEGINS[fault["do"]], fault["controller"]
                until = next((micro(f["at_s"]) for f in faults[n:] if (f["do"], f["controller"]) == ending), NEVER)
                self.outages.append((fault["controller"], fault["do"], micro(fault["at_s"]), until))
        # What each revision means: from the answers, and from the history only where there was no answer.
        listed = {entry["request"]: entry["revision"] for entry in self.history}
        took = {int(r["revision"]) if r["outcome"] == "saved" else listed.get(r["request"]): r for r in self.requests}
        self.last = max(revision for revision in took if revision)
        self.edition = np.zeros(self.last + 1, int)
        self.top = np.full((self.last + 1, len(self.feeders)), 1_050_000)
        for n in range(1, self.last + 1):
            self.edition[n], self.top[n] = self.edition[n - 1], self.top[n - 1]
            what = took[n]["what"] if n in took else ""
            if found := re.search(r"edition(\d)", what):
                self.edition[n] = int(found[1])
            elif found := re.search(r"feeder=(\w+)(?: pu=(\S+))?", what):
                self.top[n, self.feeders[found[1]]] = micro(found[2] or 1.05)

    def held(self):
        """The rows that took effect, each with the time `until` which the device held it."""
        took = self.writes.applied | self.writes.lapse
        w = SimpleNamespace(**{name: column[took] for name, column in vars(self.writes).items()})
        w.until = following(w, self.end)
        return w

    def hit(self, feeder, start, end):
        return any(c in self.controllers[feeder] and a <= end and b >= start for c, _, a, b in self.outages)

    def silences(self):
        """(device, last reading, next reading) for each silence of over a second."""
        for readings in (self.voltage, self.power):
            until = following(readings, self.end)
            for n in np.flatnonzero(until - readings.at > S):
                yield readings.device[n], readings.at[n], until[n]


def following(table, end):
    """For each row, the time of its device's next one."""
    return np.append(np.where(np.diff(table.device) == 0, table.at[1:], end), end)
