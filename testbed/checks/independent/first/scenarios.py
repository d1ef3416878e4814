"""Grids, programs and fault schedules. A name such as `cuts-3` gives the schedule and the seed."""
import json
import random
import subprocess
import sys
from pathlib import Path

from grid import Grid

PROGRAMS = Path(__file__).parent / "programs"
SMALL = ["--controllers", "90", "--inverters", "1400", "--feeders", "30", "--largest", "300"]
ACT, ACTS = 27, (0, 27)  # an act is 16 s of trouble, 2 s for it to end, and 9 s of stillness


def toml(value):
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{k} = {toml(v)}" for k, v in value.items()) + " }"
    return json.dumps(round(value, 3) if isinstance(value, float) else value)


class Scenario:
    def __init__(self, binary, folder, seed, full):
        self.folder, self.seed, self.rng = folder, seed, random.Random(seed)
        self.events, self.edition, self.grids, self.sun, self.seconds = [], 0, 0, 0.9, ACT * len(ACTS)
        self.family, self.reading_loss = "witness", 0.0
        size = ["--controllers", "1000"] if full else SMALL
        subprocess.run([binary, "generate", "lakeshore", *size, "--seed", str(seed), "--out", folder / "grid"],
                       check=True, capture_output=True)
        self.add_witness_tables(Grid(folder / "grid"))
        self.grid = Grid(folder / "grid")
        self.all, self.feeders = list(self.grid.controller), list(self.grid.feeder)
        self.poles = [c for c in self.all if self.grid.controller[c]["kind"] == "pole"]

    def add_witness_tables(self, grid):
        spots = {(row["feeder"], row["controller"]): name for name, row in grid.bus.items()}
        grid.tables["meter"] = [{"id": f"m{n}", "bus": bus} for n, bus in enumerate(spots.values())]
        feeders = self.rng.sample(list(grid.feeder), len(grid.feeder))
        grid.tables["team"] = [{"feeder": f, "lead": feeders[n - n % 3]} for n, f in enumerate(feeders)]
        grid.tables["weight"] = [{"inverter": name, "w": 4**n} for names in grid.inverters.values()
                                 for n, name in enumerate(self.rng.sample(names, min(19, len(names))))]
        grid.save(self.folder / "grid")

    def next_program(self):
        self.edition = n = self.edition % 9 + 1
        name, text = "curtail", (PROGRAMS / "curtail.rules").read_text()
        if self.family == "probe":
            name, text = f"probe-{n}", (PROGRAMS / "probe.rules").read_text()
            for old, new in (("T + 1.", f"T + {n}."), ("M + 10)", f"M + {10 * n})"), ("M + 100 ", f"M + {100 * n} ")):
                text = text.replace(old, new)
        elif self.family == "witness":
            wide = n % 3 == 2
            name = f"witness-{n}" + "-wide" * wide
            text += (PROGRAMS / "witness.rules").read_text().replace("EDITION", str(n))
            text = text.replace("GROUP", "Lead" if wide else "F").replace("LEAD", "Lead" if wide else "_")
        (self.folder / f"{name}.rules").write_text(text)
        return f"{name}.rules"

    def next_grid(self):
        """The first grid, with buses and heads moved to other controllers and some inverters retired."""
        grid, self.grids = Grid(self.folder / "grid"), self.grids + 1
        for row in self.rng.sample(grid.tables["bus"], len(grid.bus) // 6):
            row["controller"] = self.rng.choice(self.area(row["feeder"]))
        for row in self.rng.sample(grid.tables["feeder"], 4):
            row["controller"] = self.rng.choice([c for c in self.area(row["id"]) if c not in self.poles])
        spare = [name for name in grid.inverter if name not in grid.weight]
        gone = set(self.rng.sample(spare, 20))
        grid.tables["inverter"] = [row for row in grid.tables["inverter"] if row["id"] not in gone]
        grid.save(self.folder / f"grid-{self.grids}")
        return f"grid-{self.grids}"

    def area(self, feeder):
        return [c for c, row in self.grid.controller.items() if row["substation"] == self.grid.area(feeder)]

    def add(self, at, do, lasts=None, **fields):
        self.events.append({"at": float(at), "do": do, **fields} | ({"for": float(lasts)} if lasts else {}))

    def times(self, start, count):
        return sorted(start + self.rng.uniform(0.5, 15) for _ in range(count))

    def victims(self):
        """A few at random, a feeder's hosts, an area's substation controllers, or most of an area."""
        feeder = self.rng.choice(self.feeders + ["f1"] * 8)
        area, hosts = self.area(feeder), self.grid.hosts(feeder)
        return self.rng.choice([self.rng.sample(self.all, 3), self.rng.sample(self.all, 3), hosts[:6],
                                [self.grid.feeder[feeder]["controller"]], [c for c in area if c not in self.poles],
                                self.rng.sample(area, len(area) * 2 // 3)])

    def fault(self, at, kind, who, lasts):
        if kind == "kill":  # only poles lose disks here: the keepers may lose just one at a time
            for group, disk in (([c for c in who if c in self.poles], self.rng.choice(["old", "empty", "corrupt"])),
                                ([c for c in who if c not in self.poles], "keep")):
                if group:
                    self.add(at, "kill", lasts, controllers=group, disk=disk)
        elif kind == "pause":
            self.add(at, "pause", lasts, controllers=who)
        elif kind == "flap":
            period, one_way = self.rng.uniform(0.3, 1.2), self.rng.random() < 0.5
            for n in range(int(lasts / period)):
                self.add(at + n * period, "cut", period * 0.6, controllers=who, one_way=one_way)
        else:
            self.add(at, "cut", lasts, controllers=who, one_way=kind == "one_way", devices=kind == "devices")

    def faults(self, start, count, kinds):
        for at in self.times(start, count):
            lasts = min(self.rng.choice([0.3, 0.7, 1.2, 1.9, 2.5, 4, 6]), start + 17.5 - at)
            self.fault(at, self.rng.choice(kinds), self.victims(), lasts)

    def change(self, at):
        feeder = self.rng.choice(self.feeders[:6])
        exempt = {"inverter": self.rng.choice([i for i in self.grid.inverters[feeder] if i in self.grid.weight])}
        choices = [("put", "ceiling", {"feeder": feeder, "pu": self.rng.choice([1.04, 1.045, 1.055])}),
                   ("delete", "ceiling", {"feeder": feeder}), ("put", "exempt", exempt)]
        if self.family == "witness":
            choices += [("put", "salt", {"n": self.rng.randrange(30)}),
                        ("put", "mark", {"feeder": feeder, "n": self.rng.randrange(33)})] * 2
        do, relation, row = self.rng.choice(choices)
        self.add(at, do, relation=relation, row=row)

    def changes(self, start, facts, deploys, grids=0):
        for at in self.times(start, facts * (self.family != "probe")):
            self.change(at)
        for n, at in enumerate(self.times(start, deploys)):
            self.add(at, "deploy", program=self.next_program(), **({"grid": self.next_grid()} if n < grids else {}))

    def weather(self, start, mutes=True):
        buses = [self.grid.buses[f][-1] for f in self.rng.sample(self.feeders, len(self.feeders) // 3)]
        self.add(start + 1, "oscillate", 14, buses=buses, centre_pu=1.05, amplitude_pu=0.004, period=0.4)
        self.add(start + 3, "sun", to=0.5, over=2.0)
        self.add(start + 9, "sun", to=1.0, over=3.0)
        for at, lasts in ((start + 4, 1.3), (start + 8, 3), (start + 15, 12.5)) if mutes else ():
            self.add(at, "mute", lasts, buses=self.rng.sample(list(self.grid.bus), 2),
                     inverters=self.rng.sample(list(self.grid.weight), 3))
        self.add(start + 16, "freeze", 11)

    def write(self, program):
        lines = ['grid = "grid"', f'program = "{program}"', f"seconds = {self.seconds}", f"seed = {self.seed}",
                 f"sun = {self.sun}", "trace = false", "[links]", "delay_ms = 20", "jitter_ms = 10", "loss = 0.01",
                 "[devices]", "noise_pu = 0.0002", "noise_kw = 0.01", f"loss = {self.reading_loss}"]
        for event in sorted(self.events, key=lambda event: event["at"]):
            lines += ["", "[[event]]"] + [f"{key} = {toml(value)}" for key, value in event.items()]
        (self.folder / "scenario.toml").write_text("\n".join(lines) + "\n")


CUTS = ["cut", "one_way", "flap", "devices"]
ALL = CUTS + ["kill", "kill", "pause", "pause"]


def calm(s):
    """No fault at all: changes must cause no fail-safe."""
    for start in ACTS:
        s.weather(start, mutes=False)
        s.changes(start, facts=12, deploys=4, grids=2 * (start > 0))


def only(kinds):
    def schedule(s):
        for start in ACTS:
            s.weather(start)
            s.faults(start, 14, kinds)
            s.changes(start, facts=4, deploys=1)
    return schedule


def bad_links(s, start):
    s.add(start + 1, "links", 7, reorder=0.3, duplicate=0.2, loss=0.1, burst=3)
    s.add(start + 8, "links", 7, controllers=s.rng.sample(s.all, 15), delay_ms=s.rng.choice([300, 600, 900]),
          jitter_ms=500, duplicate=0.3)
    for at in s.times(start, 4):
        s.add(at, "clock", controllers=s.rng.sample(s.all, 20), offset=s.rng.choice([-86400, -3, 3, 86400]))


def links(s):
    s.reading_loss = 0.02
    for start in ACTS:
        s.weather(start)
        bad_links(s, start)
        s.changes(start, facts=6, deploys=2)


def keepers(s):
    """The leader dies during saves; then all keepers die, and an area reboots from old disks without them."""
    s.weather(0)
    s.changes(0, facts=25, deploys=3)
    for at, do, more in ((2, "kill", {"disk": s.rng.choice(["old", "empty", "corrupt"])}), (7, "pause", {}),
                         (10.5, "cut", {"one_way": True}), (14, "kill", {})):
        s.change(at - s.rng.uniform(0.02, 0.12))
        s.add(at, do, 2.5, controllers="leader", **more)
    s.weather(ACT)
    s.add(ACT + 1, "deploy", program=s.next_program())
    s.add(ACT + 1.25, "kill", 11, controllers="keepers")
    s.change(ACT + 5)
    s.add(ACT + 4, "kill", 1.5, controllers=[c for c in s.area("f1") if c in s.poles], disk="old")
    s.fault(ACT + 8, "kill", s.rng.sample(s.poles, 5), 6)


def blackout(s):
    """Every controller at once, just after changes: killed, then paused; and an area wakes with old disks."""
    s.weather(0)
    s.changes(0, facts=8, deploys=3, grids=1)
    s.add(6, "kill", 2, controllers="all")
    s.add(12, "pause", 2.5, controllers="all")
    s.weather(ACT)
    s.changes(ACT, facts=4, deploys=2, grids=1)
    poles = [c for c in s.area("f1") if c in s.poles]
    s.add(ACT + 3, "kill", 2.5, controllers=poles, disk="old")
    s.add(ACT + 3, "cut", 9, controllers=poles)


def mixed(s):
    for start in ACTS:
        s.weather(start)
        s.faults(start, 14, ALL)
        s.changes(start, facts=10, deploys=4, grids=2)
        s.add(start + 6, "kill", 2, controllers="leader")
    bad_links(s, ACT)


def regrid(s):
    """Devices change sites while their old and new controllers fail."""
    for start in ACTS:
        s.weather(start, mutes=False)
        s.faults(start, 10, ALL)
        s.changes(start, facts=2, deploys=5, grids=5)


def twice(s):
    """Two grid models 2.7 s apart, no fault, and then a long lull."""
    s.seconds = 45
    for at in (3, 5.7):
        s.add(at, "deploy", program=s.next_program(), grid=s.next_grid())
    s.add(8, "freeze", 37)


def churn(s):
    """Like `mixed` with one grid model, and a lull long enough to outlast late saves."""
    s.seconds = 40
    s.weather(0, mutes=False)
    s.events[-1]["for"] = 24.0
    s.faults(0, 30, ALL)
    s.changes(0, facts=20, deploys=8)
    bad_links(s, 0)


def swap(s):
    """Programs with different outputs replace each other amid faults, so outputs are dropped and come back."""
    for start in ACTS:
        s.weather(start)
        s.faults(start, 12, ALL)
        for at, s.family in zip(s.times(start, 5), ("curtail", "witness", "probe", "curtail", "witness")):
            s.add(at, "deploy", program=s.next_program())


def waves(centre, amplitude):
    """Every feeder held over its limit, or swinging about it: their bytes are compared."""
    def schedule(s):
        s.seconds = 20
        s.add(0, "oscillate", 20, buses=[s.grid.buses[f][-1] for f in s.feeders], centre_pu=centre,
              amplitude_pu=amplitude, period=0.4)
    return schedule


def desk(s):
    """Keepers fail while operators.py gives commands. One disk is bad at a time."""
    s.seconds = 62
    for at, do, lasts, more in ((3, "kill", 2, {"disk": "old"}), (9, "pause", 3, {}), (14, "cut", 3, {"one_way": True}),
                                (19, "kill", 1, {"disk": "empty"}), (25, "cut", 3, {}), (37, "kill", 1, {"disk": "corrupt"})):
        s.add(at, do, lasts, controllers="leader", **more)
    s.add(30, "kill", 2, controllers="keepers")
    s.add(22, "clock", controllers="keepers", offset=86400)
    s.add(50, "freeze", 12)


def reaction(s):
    """Feeders are held over the limit in waves, just as 3% of controllers fail, half of them silently."""
    s.sun, s.seconds = 0.3, 38
    feeders = s.rng.sample(s.feeders, len(s.feeders))
    for wave in range(5):
        at, chosen = 2 + 5.5 * wave, feeders[wave::5]
        hit = sorted({s.rng.choice(s.grid.hosts(f)) for f in chosen[: len(s.all) * 3 // 100 + (len(s.all) < 100)]})
        for name in hit:
            s.fault(at + s.rng.uniform(0, 0.1), s.rng.choice(["kill"] * 4 + ["pause", "cut", "one_way", "devices"]), [name], 3)
        s.add(at, "oscillate", 3, buses=[s.grid.buses[f][-1] for f in chosen], centre_pu=1.06, amplitude_pu=0.0, period=1.0)
    s.add(29, "freeze", 9)


def storm(s):
    """Waves of 3% of controllers, amid changes and oscillation."""
    s.seconds = 30
    s.weather(3)
    s.changes(0, facts=8, deploys=2)
    for at, kinds in ((2, ["kill"]), (7, ALL), (12, ALL), (16.5, ["kill"])):
        for name in s.rng.sample(s.all, len(s.all) * 3 // 100):
            s.fault(at, s.rng.choice(kinds), [name], 3)
    s.add(5.5, "kill", 1, controllers="leader", disk="old")


SCHEDULES = {"kills": only(["kill"]), "pauses": only(["pause"]), "cuts": only(CUTS),
             "held": waves(1.06, 0.001), "swing": waves(1.05, 0.01)} | {
    f.__name__: f for f in (calm, links, keepers, blackout, mixed, regrid, twice, churn, swap, desk, reaction, storm)}


def generate(binary, name, folder):
    """`name` is [full-][curtail-|probe-]SCHEDULE-SEED."""
    *options, schedule, seed = name.split("-")
    folder.mkdir(parents=True)
    s = Scenario(binary, folder, int(seed), "full" in options)
    s.family = next((option for option in options if option != "full"), "witness")
    program = s.next_program()
    SCHEDULES[schedule](s)
    s.write(program)


if __name__ == "__main__":  # scenarios.py BINARY NAME FOLDER
    generate(sys.argv[1], sys.argv[2], Path(sys.argv[3]))
