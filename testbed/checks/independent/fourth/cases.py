"""The grids, programs and fault schedules. One case, size and seed always give the same folder."""

import csv
import json
import random
import shutil
import string
import subprocess
from collections import defaultdict
from pathlib import Path

SECONDS = 34
FREEZE_AT = 28  # Every fault has ended by now, so convergence is due by second 33.
DISTRICT_EDITION = 2  # This edition shares a cut over a substation's area; the others, over a feeder.
PULSE_S = 2.4  # How long a bus is held over its limit, for timing the deadline.


def read_table(path):
    with open(path, newline="") as file:
        return list(csv.DictReader(file))


def write_table(path, rows):
    with open(path, "w", newline="") as file:
        writer = csv.DictWriter(file, list(rows[0]))
        writer.writeheader()
        writer.writerows(rows)


def toml(value):
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {toml(item)}" for key, item in value.items()) + " }"
    return json.dumps(value)


class Scenario:
    """A Lakeshore grid with districts and beacons added, and a growing list of events."""

    def __init__(self, binary, folder, controllers, seed):
        self.folder, self.seed, self.random = folder, seed, random.Random(seed)
        self.edition, self.drift_ppm, self.events = 1, 0, []
        self.pulsed = defaultdict(list)
        grid = folder / "grid"
        command = ["generate", "lakeshore", "--controllers", controllers, "--seed", seed, "--out", grid]
        subprocess.run([binary, *map(str, command)], check=True, capture_output=True)
        self.controllers, self.feeders, self.buses, self.inverters = (
            read_table(grid / f"{name}.csv") for name in ("controller", "feeder", "bus", "inverter")
        )
        self.area = {row["id"]: row["substation"] for row in self.controllers}
        self.poles = [row["id"] for row in self.controllers if row["kind"] == "pole"]
        self.storm_size = max(2, round(0.03 * controllers))
        self.bus = {row["id"]: row for row in self.buses}
        for feeder in self.feeders:
            feeder["district"] = self.area[feeder["controller"]]
        write_table(grid / "feeder.csv", self.feeders)
        # One beacon wherever a controller has inverters of a feeder.
        places = {(self.bus[row["bus"]]["controller"], self.bus[row["bus"]]["feeder"]): row for row in self.inverters}
        self.beaconed = [row["id"] for row in places.values()]
        write_table(grid / "beacon.csv", [{"id": f"w{n}", "inverter": name} for n, name in enumerate(self.beaconed)])

    def add(self, at, do, lasting=None, **fields):
        self.events.append({"at": round(at, 3), "do": do, **({"for": lasting} if lasting else {}), **fields})

    def scattered(self, poles_only=False):
        return self.random.sample(self.poles if poles_only else list(self.area), self.storm_size)

    def neighbours(self):
        first = self.random.randrange(len(self.poles) - self.storm_size)
        return self.poles[first : first + self.storm_size]

    def pulse(self, at, bus):
        """Hold a bus over its limit, unless its feeder has a pulse near that time."""
        others = self.pulsed[bus["feeder"]]
        if all(abs(at - other) > PULSE_S + 1.5 for other in others):
            others.append(at)
            level = round(self.random.uniform(1.06, 1.075), 4)
            self.add(at, "oscillate", PULSE_S, buses=[bus["id"]], centre_pu=level, amplitude_pu=0, period=1)

    def fault(self, at, do, controllers, lasting, **fields):
        """A fault, with an over-voltage at each victim at about the same moment."""
        self.add(at, do, lasting, controllers=controllers, **fields)
        for victim in controllers:
            own = [bus for bus in self.buses if bus["controller"] == victim]
            if own:
                moment = at + self.random.choice([-0.15, 0, 0.1, lasting - 0.1, lasting + 0.3])
                self.pulse(min(moment, FREEZE_AT - PULSE_S), self.random.choice(own))

    def put_derate(self, at):
        row = {"feeder": self.random.choice(self.feeders)["id"], "share": self.random.randrange(700, 990) / 1000}
        self.add(at, "put", relation="derate", row=row)
        return row["feeder"]

    def put_ceiling(self, at):
        row = {"feeder": self.random.choice(self.feeders)["id"], "pu": self.random.randrange(1046, 1056) / 1000}
        self.add(at, "put", relation="ceiling", row=row)

    def deploy(self, at, edition, **fields):
        self.add(at, "deploy", program=f"edition{edition}.rules", **fields)

    def remodel(self):
        """Write a second grid model: buses rehomed, and inverters rerated, moved, removed and added."""
        grid = shutil.copytree(self.folder / "grid", self.folder / "remodelled")
        buses, inverters = [dict(row) for row in self.buses], [dict(row) for row in self.inverters]
        nearby = defaultdict(list)
        for bus in self.buses:
            nearby[self.area[bus["controller"]]].append(bus)

        def bus_near(name):
            return self.random.choice(nearby[self.area[self.bus[name]["controller"]]])

        for bus in self.random.sample(buses, len(buses) // 100):
            bus["controller"] = bus_near(bus["id"])["controller"]
        beaconed = set(self.beaconed)
        chosen = self.random.sample([row for row in inverters if row["id"] not in beaconed], len(inverters) // 100)
        for row in chosen[0::4]:
            row["rated_kw"] = float(row["rated_kw"]) + 1
        for row in chosen[1::4]:
            row["bus"] = bus_near(row["bus"])["id"]
        removed = {row["id"] for row in chosen[2::4]}
        added = [{**row, "id": f"new{n}"} for n, row in enumerate(chosen[3::4])]
        write_table(grid / "bus.csv", buses)
        write_table(grid / "inverter.csv", [row for row in inverters if row["id"] not in removed] + added)
        return grid.name

    def write(self, pulses_per_feeder):
        for _ in range(int(pulses_per_feeder * len(self.feeders))):
            self.pulse(self.random.uniform(0.5, FREEZE_AT - 3), self.random.choice(self.buses))
        # Some feeders go into the lull over their limit, so that real shares are compared.
        over = [bus["id"] for bus in self.random.sample(self.buses, len(self.feeders) // 3)]
        self.add(FREEZE_AT - 0.5, "oscillate", 1, buses=over, centre_pu=1.057, amplitude_pu=0, period=1)
        self.add(FREEZE_AT, "freeze")

        template = string.Template((Path(__file__).parent / "share.rules").read_text())
        for edition in (1, 2, 3):
            zone, district = ("D", "D") if edition == DISTRICT_EDITION else ("F", "_")
            program = template.substitute(edition=edition, zone=zone, district=district)
            (self.folder / f"edition{edition}.rules").write_text(program)
        lines = ['grid = "grid"', f'program = "edition{self.edition}.rules"', f"seconds = {SECONDS}"]
        lines += [f"seed = {self.seed}", "sun = 0.35", "trace = false"]
        lines += ["[links]", "delay_ms = 20", "jitter_ms = 10", "loss = 0.01"]
        lines += ["[devices]", "noise_pu = 0.0002", "noise_kw = 0.01"]
        if self.drift_ppm:
            lines += ["[clocks]", f"drift_ppm = {self.drift_ppm}"]
        for event in sorted(self.events, key=lambda event: event["at"]):
            lines += ["[[event]]", *(f"{key} = {toml(value)}" for key, value in event.items())]
        (self.folder / "scenario.toml").write_text("\n".join(lines) + "\n")


def storm(s):
    """3% fail at once, again and again: killed or paused, scattered or side by side, with bad disks."""
    s.fault(2, "kill", s.scattered(), 3)
    s.fault(7, "kill", s.neighbours(), 3)
    s.fault(12, "pause", s.scattered(), 2.6)
    poles = s.scattered(poles_only=True)
    for n, disk in enumerate(["old", "empty", "corrupt"]):
        if poles[n::3]:
            s.fault(17, "kill", poles[n::3], 2, disk=disk)
    s.fault(21, "pause", s.neighbours(), 1.9)
    s.fault(25, "kill", s.scattered(poles_only=True), 2.9, disk="empty")
    for at in (1, 6, 11):  # So that an old disk is out of date.
        s.put_derate(at)


def cuts(s):
    """One-way, flapping and whole-substation cuts, and sensors that fall silent."""
    s.fault(2, "cut", s.scattered(), 3, one_way=True)
    flapping = s.scattered()
    for n in range(5):
        s.fault(7 + 0.9 * n, "cut", flapping, 0.5, one_way=n % 2 == 1)
    first, second = s.random.sample(sorted(set(s.area.values())), 2)
    s.fault(13, "cut", [name for name in s.area if s.area[name] == first and name not in s.poles], 3.5)
    s.fault(18, "cut", [name for name in s.area if s.area[name] == second], 3)
    s.fault(24.5, "cut", s.scattered(), 3.4, devices=True)
    for at, lasting in ((9, 3.5), (23, None)):
        buses = [s.random.choice(s.buses)["id"] for _ in range(1 + len(s.feeders) // 100)]
        s.add(at, "mute", lasting, buses=buses, inverters=s.random.sample(s.beaconed, len(buses)))


def keepers(s):
    """A stream of saves while the leader loses its disk; then all keepers go down and poles reboot."""
    for n in range(32):
        s.put_derate(0.5 + 0.7 * n)
    for at, disk in ((2, "empty"), (7.5, "old"), (13.1, "corrupt")):
        s.add(at + s.random.uniform(0, 0.5), "kill", 1, controllers="leader", disk=disk)
    s.add(19 + s.random.uniform(0, 0.5), "kill", 4.5, controllers="keepers")
    s.fault(20.5, "kill", s.scattered(poles_only=True), 1.5, disk="empty")


def changes(s):
    """Programs, facts and a new grid model, each saved as 3% reboot."""
    s.deploy(2, 3)
    s.fault(2.3, "kill", s.scattered(), 2)
    derated = [s.put_derate(6 + 0.2 * n) for n in range(4)]
    s.put_ceiling(7)
    s.deploy(10, 1, grid=s.remodel())
    s.fault(10.7, "kill", s.scattered(poles_only=True), 2.5, disk="old")
    s.add(15, "delete", relation="derate", row={"feeder": derated[0]})
    s.add(15.5, "put", relation="derate", row={"feeder": "nowhere", "share": 0.5})  # To be refused.
    s.put_ceiling(16)
    s.fault(20.8, "pause", s.scattered(poles_only=True), 4)
    s.deploy(21, DISTRICT_EDITION)
    s.fault(25.5, "kill", s.scattered(poles_only=True), 2, disk="old")


def churn(s):
    """Feeders oscillate about their limit on reordering links, while calendars jump and controllers fail."""
    s.add(1, "links", 26, reorder=0.25, duplicate=0.1)
    feeders = [row["id"] for row in s.random.sample(s.feeders, len(s.feeders) // 2)]
    sensor = {bus["feeder"]: bus["id"] for bus in s.buses}
    for n, period in enumerate([0.4, 0.7, 1.3]):
        buses = [sensor[feeder] for feeder in feeders[n::4]]
        s.add(2, "oscillate", 25, buses=buses, centre_pu=1.05, amplitude_pu=0.006, period=period)
    s.add(3, "sun", feeders=feeders[3::4], to=1.0, over=2)
    for at, offset in ((4, 3600), (9, -86400), (14, 1.7), (19, -2.5)):
        s.add(at, "clock", 7, controllers=s.scattered(), offset=offset)
    s.add(11, "clock", 10, controllers="keepers", offset=-900)
    s.put_ceiling(12)
    s.fault(8, "kill", s.scattered(), 2)
    s.fault(16, "pause", s.scattered(), 2.2)
    s.fault(23, "cut", s.scattered(), 2, one_way=True)


def districts(s):
    """The storm and the cuts together, on scopes as large as a substation's area."""
    s.edition = DISTRICT_EDITION
    storm(s)
    cuts(s)


def harsh(s):
    """The changes on harsh links, with drifting clocks and a full disk. Only a simulation can do these."""
    s.drift_ppm = 450
    s.add(1, "links", 26, delay_ms=100, jitter_ms=100, loss=0.05, burst=3, pole_kbit_s=256)
    s.add(5.9, "fill", 6, controllers="leader")
    changes(s)


CASES = {case.__name__: case for case in (storm, cuts, keepers, changes, churn, districts, harsh)}


def build(binary, folder, case, controllers, seed):
    folder.mkdir(parents=True)
    scenario = Scenario(binary, folder, controllers, seed)
    CASES[case](scenario)
    scenario.write(pulses_per_feeder=2)
