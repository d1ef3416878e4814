"""Grids and fault schedules. A run is two acts: 16 s of faults, then a lull with the readings frozen."""

import csv
import json
import random
import shutil
import subprocess
import tomllib
from pathlib import Path

ACTS, FREEZE, LULL = (0, 23), 18, 5
SLOTS = [act + at for act in ACTS for at in (0.5, 4.5, 8.5, 12.5)]
PHASES = (0, 0.05, 0.2, 0.5, 1, 2, 2.5, 3)  # from a slot's faults to a feeder's over-voltage
DISKS = ("keep", "empty", "old", "corrupt")
STANDARD = dict(delay_ms=20, jitter_ms=10, loss=0.01)


def rows(path):
    with open(path, newline="") as file:
        return list(csv.DictReader(file))


def write_rows(path, table):
    with open(path, "w", newline="") as file:
        out = csv.DictWriter(file, table[0])
        out.writeheader()
        out.writerows(table)


def toml(value):
    if isinstance(value, dict):
        return "{" + ", ".join(f"{k} = {toml(v)}" for k, v in value.items()) + "}"
    return json.dumps(round(value, 3) if isinstance(value, float) else value)


class Schedule:
    def __init__(self, binary, folder, controllers, seed, simulated):
        self.folder, self.seed, self.simulated = folder, seed, simulated
        self.random, self.events, self.links = random.Random(seed), [], STANDARD
        grid, cluster = folder / "grid", folder / "cluster"
        for command in (["generate", "lakeshore", "--controllers", controllers, "--seed", seed, "--out", grid],
                        ["init", grid, "--out", cluster]):
            subprocess.run([binary, *map(str, command)], check=True, capture_output=True)
        node = tomllib.loads(next(cluster.glob("controllers/*/node.toml")).read_text())
        shutil.rmtree(cluster)
        self.keepers = [keeper["name"] for keeper in node["keeper"]]
        (folder / "keepers.json").write_text(json.dumps(self.keepers))
        self.others = [c for c in rows(grid / "controller.csv") if c["id"] not in self.keepers]
        self.few = max(3, round(0.03 * controllers))
        self.buses = {bus["id"]: bus for bus in rows(grid / "bus.csv")}
        self.feeders, self.posts = {}, {}
        for bus in self.buses.values():
            self.feeders.setdefault(bus["feeder"], []).append(bus)
        for inverter in rows(grid / "inverter.csv"):
            bus = self.buses[inverter["bus"]]
            self.posts[bus["feeder"], bus["controller"]] = dict(bus=bus["id"], inverter=inverter["id"])
        write_rows(grid / "post.csv", list(self.posts.values()))
        self.spare = self.random.sample(list(self.feeders)[1:], 8)  # for facts and silent sensors
        program = Path(__file__).with_name("program.rules").read_text()
        for n in range(1, 10):
            (folder / f"edition{n}.rules").write_text(program.replace("EDITION", str(n)))

    def add(self, at, do, lasting=None, **fields):
        self.events.append(dict(at=float(at), do=do, **fields) | ({"for": float(lasting)} if lasting else {}))

    def fail(self, at, kinds, victims=None):
        """Fail 3% of the controllers at once, dealt out over these kinds of failure."""
        victims = victims or [c["id"] for c in self.random.sample(self.others, self.few)]
        kinds = self.random.sample(kinds, len(kinds))
        for n, kind in enumerate(kinds[:len(victims)]):
            do, fields = {"pause": ("pause", {}), "cut": ("cut", {}), "mute": ("cut", dict(one_way=True)),
                          "dark": ("cut", dict(devices=True))}.get(kind, ("kill", dict(disk=kind)))
            self.add(at, do, self.random.uniform(2, 3.4), controllers=victims[n::len(kinds)], **fields)

    def put(self, at):
        feeder = self.random.choice(self.spare[2:])
        if self.random.random() < 0.15:
            self.add(at, "delete", relation="ceiling", row=dict(feeder=feeder))
        else:
            pu = 1.05 + self.random.randint(1, 9) / 1000
            self.add(at, "put", relation="ceiling", row=dict(feeder=feeder, pu=pu))

    def write(self):
        """Add the load that all schedules share, and write the scenario."""
        sensors = [self.random.choice(buses)["id"] for buses in self.feeders.values()]
        for slot in SLOTS:
            for n, phase in enumerate(PHASES):
                self.add(slot + phase, "oscillate", 1.5, buses=sensors[n::len(PHASES)],
                         centre_pu=1.04, amplitude_pu=0.03, period=3.0)
        for act in ACTS:
            self.add(act + FREEZE, "freeze", LULL)
        silent = [post["inverter"] for (feeder, _), post in self.posts.items() if feeder == self.spare[1]]
        for at, lasting in ((3, 4), (ACTS[1] + 11, None)):
            self.add(at, "mute", lasting, buses=[self.feeders[self.spare[0]][-1]["id"]], inverters=silent[:1])
        self.add(ACTS[1] + 15, "sun", to=1.0)  # real over-voltage, which this program chatters around
        head = dict(grid="grid", program="edition1.rules", seconds=ACTS[1] + FREEZE + LULL, seed=self.seed,
                    sun=0.3, trace=False, links=self.links, devices=dict(noise_pu=0.0005, noise_kw=0.01))
        if self.simulated:
            head["clocks"] = dict(drift_ppm=400)
        events = "".join(f"  {toml(e)},\n" for e in sorted(self.events, key=lambda e: e["at"]))
        text = "".join(f"{k} = {toml(v)}\n" for k, v in head.items()) + f"event = [\n{events}]\n"
        (self.folder / "scenario.toml").write_text(text)


MIXED = DISKS + ("pause", "cut", "mute", "dark")


def storm(s):
    """Each kind of failure alone, then mixed, then on neighbouring poles. Calendars are wrong."""
    for slot, kinds in zip(SLOTS, [DISKS, ["pause"], ["cut"], ["dark"], ["mute"], MIXED, MIXED]):
        s.fail(slot, kinds)
    poles = [c["id"] for c in s.others if c["kind"] == "pole"]
    first = s.random.randrange(len(poles) - s.few)
    s.fail(SLOTS[-1], DISKS, poles[first:first + s.few])
    for at, offset in ((2, -86400), (26, 3600)):
        s.add(at, "clock", controllers=s.random.sample(poles, s.few), offset=offset)
    for slot in SLOTS:
        s.put(slot)


def keepers(s):
    """A stream of saves, while keepers fail under them. One keeper's disk at most is bad at a time."""
    for slot in SLOTS:
        s.fail(slot, MIXED)
        for after in (0, 0.8, 1.6, 2.4):
            s.put(slot + after)
    for slot, disk in ((SLOTS[0], "empty"), (SLOTS[4], "old"), (SLOTS[7], "corrupt")):
        s.add(slot + s.random.uniform(0.85, 1.3), "kill", 1.5, controllers="leader", disk=disk)
    s.add(SLOTS[2] + 0.3, "kill", 1.5, controllers="keepers", disk="keep")
    s.add(SLOTS[3] + 1.1, "pause", 2, controllers="leader")
    s.add(SLOTS[5] + 2.3, "kill", 2.5, controllers=s.keepers[:len(s.keepers) // 2 + 1], disk="keep")
    if s.simulated:
        s.add(SLOTS[1] + 1, "fill", 2, controllers=[c["id"] for c in s.random.sample(s.others, s.few)])


def deploys(s):
    """A new edition in each slot, the first with no fault. One also moves 3% of the buses."""
    for n, slot in enumerate(SLOTS):
        s.add(slot, "deploy", program=f"edition{n + 2}.rules", **(dict(grid="moved") if n == 5 else {}))
        if n:
            s.fail(slot + s.random.uniform(0, 1), DISKS if n % 2 else MIXED)
            s.put(slot + 2)
    s.add(SLOTS[2] + 0.4, "kill", 2, controllers="leader", disk="old")
    shutil.copytree(s.folder / "grid", s.folder / "moved")
    moved = [bus | dict(controller=s.random.choice(s.feeders[bus["feeder"]])["controller"])
             if s.random.random() < 0.03 else bus for bus in s.buses.values()]
    write_rows(s.folder / "moved" / "bus.csv", moved)


def reorder(s):
    """Packets are held back and repeated, and a fifth of the feeders flicker around the limit."""
    s.links = STANDARD | dict(reorder=0.15, duplicate=0.05, burst=2)
    for slot in SLOTS:
        s.fail(slot, MIXED)
        s.put(slot + 1)
    s.add(SLOTS[5], "deploy", program="edition2.rules")
    flickering = [buses[-1]["id"] for buses in list(s.feeders.values())[::5]]
    s.add(0, "oscillate", buses=flickering, centre_pu=1.05, amplitude_pu=0.002, period=0.44)


SCHEDULES = {f.__name__: f for f in (storm, keepers, deploys, reorder)}
