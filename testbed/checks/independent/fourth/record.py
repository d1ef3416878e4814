"""Reads a scenario, and what devices and operators sent and got in its run. Numbers and times are in millionths."""

import json
import tomllib

import numpy as np

from cases import read_table

ONE = 1_000_000
WRITE_COLUMNS = ["at_s", "output", "device", "controller", "revision", "version", "value", "source", "outcome", "expires_s"]


def micro(value):
    return np.rint(np.asarray(value, dtype=float) * ONE).astype(np.int64)


class Names:
    """Numbers the ids of one table."""

    def __init__(self, names):
        self.sorted = np.array(sorted(set(names)), dtype="S12")

    def __len__(self):
        return len(self.sorted)

    def __getitem__(self, number):
        return self.sorted[number].decode()

    def numbers(self, names):
        names = np.asarray(names, dtype="S12")
        numbers = np.searchsorted(self.sorted, names)
        assert (self.sorted[numbers] == names).all(), "an id that no grid has"
        return numbers


class Rows:
    """Equally long columns, ordered by device and then by time."""

    def __init__(self, **columns):
        self.__dict__.update(columns)

    def where(self, chosen):
        return Rows(**{name: column[chosen] for name, column in vars(self).items()})

    def by_device(self):
        return self.where(np.argsort(self.device * 1000 * ONE + self.at, kind="stable"))

    def follows(self):
        """Whether each row's device is that of the row before."""
        return np.append(False, self.device[1:] == self.device[:-1])

    def latest(self, devices, before):
        """The row that each device had just before a time, or -1."""
        rows = np.searchsorted(self.device * 1000 * ONE + self.at, devices * 1000 * ONE + before) - 1
        return np.where(self.device[rows] == devices, rows, -1)


def load_readings(path, names):
    raw = np.loadtxt(path, delimiter=",", skiprows=1, usecols=(0, 1, 2), dtype="f8,S12,f8")
    return Rows(at=micro(raw["f0"]), device=names.numbers(raw["f1"]), value=micro(raw["f2"])).by_device()


def load_writes(path, devices):
    with open(path) as file:
        assert file.readline().strip().split(",") == WRITE_COLUMNS
    kinds = ["f8", "S8", "S12", "S8", "i8", "u8", "f8", "S8", "S8", "f8"]
    raw = np.loadtxt(path, delimiter=",", skiprows=1, dtype=list(zip(WRITE_COLUMNS, kinds)))
    assert np.isin(raw["output"], [output.encode() for output in devices]).all(), "an output that no program has"
    writes = {}
    for output, names in devices.items():
        own = raw[raw["output"] == output.encode()]
        writes[output] = Rows(
            at=micro(own["at_s"]),
            device=names.numbers(own["device"]),
            revision=own["revision"],
            version=own["version"],
            value=micro(own["value"]),
            computed=own["source"] == b"rule",
            lapse=own["source"] == b"lapse",
            applied=own["outcome"] == b"applied",
            expires=micro(own["expires_s"]),
        ).by_device()
    return writes


class Record:
    def __init__(self, folder):
        record = folder / "record"
        self.scenario = tomllib.loads((folder / "scenario.toml").read_text())
        self.events = self.scenario["event"]
        run = json.loads((record / "run.json").read_text())["run"]
        self.zero, self.end = run["zero"], run["end"]
        self.history = [(entry["revision"], entry["request"]) for entry in run["history"] or []]
        self.answers = read_table(record / "operator.csv")
        self.faults = read_table(record / "faults.csv")
        first = {"do": "deploy", "program": self.scenario["program"], "grid": "grid"}
        requests = [first] + [event for event in self.events if event["do"] in ("deploy", "put", "delete")]
        self.answers.sort(key=lambda answer: float(answer["sent_s"]))
        self.requests = dict(zip(dict.fromkeys(answer["request"] for answer in self.answers), requests, strict=True))
        for answer in self.answers:
            request = self.requests[answer["request"]]
            subject = request.get("program") or request["row"]["feeder"]
            assert request["do"] == answer["do"] and subject in answer["what"], "requests were sent in another order"

        tables = ("controller", "feeder", "bus", "inverter", "beacon")
        self.grids = {
            name: {table: read_table(folder / name / f"{table}.csv") for table in tables}
            for name in {request["grid"] for request in requests if "grid" in request}
        }
        self.names = {
            table: Names(row["id"] for grid in self.grids.values() for row in grid[table]) for table in tables
        }
        self.devices = {"limit": self.names["inverter"], "witness": self.names["beacon"]}
        self.writes = load_writes(record / "writes.csv", self.devices)
        self.readings = {
            name: load_readings(record / "readings" / f"{name}.csv", self.names[table])
            for name, table in (("voltage", "bus"), ("power", "inverter"), ("stamp", "inverter"))
        }

    def time_of(self, event):
        return self.zero + int(micro(event["at"]))

    def held(self, output):
        """What the devices really took before the end, each with the time at which the next took its place."""
        writes = self.writes[output]
        held = writes.where(writes.applied & (writes.at < self.end))
        held.replaced = np.where(np.roll(held.follows(), -1), np.roll(held.at, -1), self.end)
        held.until = np.minimum(held.replaced, held.expires)
        return held

    def outages(self):
        """(kind, controller, start, end) of each kill, pause and cut, as it was carried out."""
        endings = {"restart": "kill", "resume": "pause", "heal": "cut", "heal_devices": "cut_devices"}
        begun, outages = {}, []
        for fault in self.faults:
            do, controller, at = fault["do"], fault["controller"], int(micro(fault["at_s"]))
            if do in endings.values():
                begun.setdefault((do, controller), at)
            elif (endings.get(do), controller) in begun:
                outages.append((endings[do], controller, begun.pop((endings[do], controller)), at))
        return outages + [(*key, at, self.end) for key, at in begun.items()]
