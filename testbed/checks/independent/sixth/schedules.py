"""The fault schedules. Each fills in a `Schedule`, which writes a scenario and what the judge must know of it."""

import json
from pathlib import Path

import grid as grids

PROGRAMS = Path(__file__).parent / "programs"
STANDARD_LINKS = {"delay_ms": 20, "jitter_ms": 10, "loss": 0.01}
REQUESTS = ("deploy", "put", "delete")
HIGHEST_CEILING = 1.056


def toml(value):
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {toml(item)}" for key, item in value.items()) + " }"
    return json.dumps(value)


class Schedule:
    def __init__(self, folder, grid, random, seed):
        self.folder, self.grid, self.random, self.seed = folder, grid, random, seed
        self.links, self.devices = dict(STANDARD_LINKS), {"noise_pu": 0.0002, "noise_kw": 0.01}
        self.events, self.lulls, self.excused = [], [], []
        self.seconds = self.editions = self.remodels = 0
        self.first = None
        self.exemptable = random.sample(list(grid.inverter), 12)
        self.busy_feeders = random.sample(list(grid.feeder), 8) + ["f1"]

    def event(self, at, do, lasting=None, **fields):
        if lasting is not None:
            fields["for"] = round(lasting, 3)
        self.events.append({"at": round(at, 3), "do": do, **fields})

    def program(self, name):
        """Writes the next edition of a program. Editions are one digit."""
        self.editions += 1
        assert self.editions <= 9
        file = f"{name}-{self.editions}.rules"
        text = (PROGRAMS / f"{name}.rules").read_text()
        (self.folder / file).write_text(text.replace("edition(1).", f"edition({self.editions})."))
        return file

    def start(self, name, seconds):
        self.first, self.seconds = self.program(name), seconds

    def deploy(self, at, name, **grid):
        self.event(at, "deploy", program=self.program(name), **grid)

    def remodel(self):
        self.remodels += 1
        name = f"grid-{self.remodels}"
        grids.remodelled(self.grid, self.random, self.exemptable).write(self.folder / name)
        return name

    def fact(self, at):
        """A put or delete, of so few rows that they overwrite each other."""
        random = self.random
        feeder = {"feeder": random.choice(self.busy_feeders)}
        relation, key, rest = random.choice([
            ("ceiling", feeder, {"pu": round(random.uniform(1.046, HIGHEST_CEILING), 4)}),
            ("floor", feeder, {"kw": round(random.uniform(0.2, 2.5), 1)}),
            ("mark", feeder, {"n": random.randint(1, 9)}),
            ("exempt", {"inverter": random.choice(self.exemptable)}, {}),
        ])
        if random.random() < 0.2:
            self.event(at, "delete", relation=relation, row=key)
        else:
            self.event(at, "put", relation=relation, row=key | rest)

    def over_voltages(self, start, end, churning=0.0):
        """One bus of each feeder swings across its limit: every 3 to 5 s, or several times a second if it churns."""
        for buses in self.grid.buses_by_feeder().values():
            churns = self.random.random() < churning
            period = self.random.uniform(0.4, 0.9) if churns else self.random.uniform(3, 5)
            at = start + self.random.uniform(0, 3)
            self.event(at, "oscillate", end - at, buses=[self.random.choice(buses)],
                       centre_pu=1.05, amplitude_pu=0.03, period=round(period, 3))

    def mute(self, at, lasting):
        count = max(1, len(self.grid.feeder) // 100)
        self.event(at, "mute", lasting, buses=self.random.sample(list(self.grid.bus), count),
                   inverters=self.random.sample(list(self.grid.inverter), count))

    def wave(self, at, kinds, bad_substation_disk=True):
        """3% of the controllers fail at once, for 3.5 s at most. One substation disk at most is bad, as keepers assume."""
        random = self.random
        victims = random.sample(list(self.grid.controller), max(2, len(self.grid.controller) * 3 // 100))
        for victim in victims:
            kind, lasting = random.choice(kinds), random.uniform(0.3, 3.5)
            if kind == "kill":
                disk = random.choice(["keep", "empty", "old", "corrupt"])
                if disk != "keep" and self.grid.controller[victim]["kind"] == "substation":
                    disk, bad_substation_disk = disk if bad_substation_disk else "keep", False
                self.event(at, "kill", lasting, controllers=[victim], disk=disk)
            elif kind == "stutter":  # wakes about when its standby would take over, again and again
                for turn in range(5):
                    self.event(at + 0.7 * turn, "pause", random.uniform(0.15, 0.6), controllers=[victim])
            elif kind == "pause":
                self.event(at, "pause", lasting, controllers=[victim])
            else:
                self.event(at, "cut", lasting, controllers=[victim], one_way=kind == "one-way", devices=kind == "isolate")

    def lull(self, at, lasting):
        self.event(at, "freeze", lasting)
        self.lulls.append([at, at + lasting])

    def excuse(self, area, start, end):
        """Here promises.md says that the deadline may be missed. Reactions are counted apart; promises still hold."""
        self.excused.append([area, start, end])

    def write(self):
        self.events.sort(key=lambda event: event["at"])
        lines = ['grid = "grid"', f'program = "{self.first}"', f"seconds = {self.seconds}", f"seed = {self.seed}",
                 "sun = 0.3", "trace = false"]
        sections = [("[links]", self.links), ("[devices]", self.devices)] + [("[[event]]", e) for e in self.events]
        for title, fields in sections:
            lines += ["", title] + [f"{key} = {toml(value)}" for key, value in fields.items()]
        (self.folder / "scenario.toml").write_text("\n".join(lines) + "\n")
        requests = [{"do": "deploy", "program": self.first, "grid": "grid"}]
        requests += [event for event in self.events if event["do"] in REQUESTS]
        plan = {"requests": requests, "lulls": self.lulls, "excused": self.excused,
                "standard_links": self.links == STANDARD_LINKS}
        (self.folder / "plan.json").write_text(json.dumps(plan, indent=1))


EVERY_KIND = ["kill", "kill", "pause", "stutter", "cut", "one-way", "isolate"]


def storm(s):
    """Waves of every kind of failure, with deploys just before, at and after them, silent sensors and wrong calendars."""
    s.start("share", 52)
    s.over_voltages(0, 52)
    s.event(6, "sun", to=0.95, feeders=s.random.sample(list(s.grid.feeder), len(s.grid.feeder) // 8))
    s.event(4, "clock", 30, controllers=s.random.sample(list(s.grid.controller), len(s.grid.controller) // 10), offset=-86400)
    for at, kinds in [(2, ["kill"]), (7, EVERY_KIND), (12, ["stutter"]), (26, ["one-way", "isolate"]), (32, ["kill"]), (38, EVERY_KIND)]:
        s.wave(at, kinds)
    for at in (6.4, 26, 33):
        s.deploy(at, "share")
    for at in (3, 9, 13, 14, 28, 35, 39, 40, 41):
        s.fact(at)
    s.mute(5, 1.7)
    s.mute(10, 2.3)
    s.mute(14, 11)
    s.lull(17.5, 6)
    s.mute(36, 16)
    s.lull(43, 9)


def keepers(s):
    """Two saves a second, while leaders die, hang and are cut off, and then all keepers lose power just after a save."""
    s.start("ripple", 54)
    s.over_voltages(0, 54)
    for turn in range(76):
        s.fact(1 + turn / 2 + s.random.uniform(0, 0.4))
    s.event(3.2, "kill", 1.5, controllers="leader", disk="old")
    s.event(9, "pause", 2.5, controllers="leader")
    s.event(13, "cut", 3, controllers="leader", one_way=True)
    s.event(18.4, "kill", 0.5, controllers="leader", disk="corrupt")
    s.event(25, "kill", 2, controllers="keepers", disk="keep")
    s.event(33.5, "kill", 1, controllers="leader", disk="empty")
    s.event(39.6, "kill", 1.5, controllers="keepers", disk="keep")
    for at, name in [(2.6, "ripple"), (12.5, "share"), (24, "ripple"), (33, "ripple")]:
        s.deploy(at, name)
    for at in (6, 15, 21, 29, 36):
        s.wave(at, EVERY_KIND, bad_substation_disk=False)
    s.mute(30, 24)
    s.lull(42, 12)


def remodel(s):
    """Devices change site, feeder and rating, and go and return, as programs alternate and controllers fail."""
    s.start("share", 56)
    s.over_voltages(0, 56)
    s.devices["loss"] = 0.01
    s.deploy(2, "share", grid=s.remodel())
    s.deploy(9, "ripple", grid=s.remodel())
    s.wave(9.8, EVERY_KIND)
    s.lull(14, 8)
    s.wave(23, ["kill"])
    s.deploy(24, "share", grid="grid")
    s.deploy(25.5, "share", grid=s.remodel())
    s.wave(31, ["pause", "isolate", "one-way"])
    s.deploy(31, "ripple", grid=s.remodel())
    s.deploy(38, "share", grid="grid-1")
    s.wave(39, EVERY_KIND)
    for at in (5, 11, 27, 34, 40):
        s.fact(at)
    s.lull(45, 11)


def blackout(s):
    """Churn on links that reorder and duplicate. Areas split and go dark, and then the whole grid does."""
    s.start("share", 56)
    s.links |= {"reorder": 0.15, "duplicate": 0.05, "burst": 2}
    s.over_voltages(0, 56, churning=0.5)
    areas = s.grid.by_area("controller")
    chosen = s.random.sample(list(areas), max(2, len(areas) // 8))
    for feeder in s.busy_feeders:
        s.event(1, "put", relation="floor", row={"feeder": feeder, "kw": 0.4})
    s.wave(2, EVERY_KIND)
    for area in chosen[0::2]:
        s.event(7, "cut", 4, controllers=s.random.sample(areas[area], len(areas[area]) // 2), one_way=s.random.random() < 0.5)
        s.excuse(area, 7, 16)
    for area in chosen[1::2]:
        s.event(7, s.random.choice(["kill", "pause"]), 4, controllers=areas[area])
        s.excuse(area, 7, 16)
    s.deploy(8, "share")
    s.lull(13, 7)
    s.wave(21, EVERY_KIND)
    s.deploy(22, "ripple")
    s.wave(27, ["kill", "stutter"])
    s.deploy(33, "share")
    s.fact(35.5)
    s.event(36.5, "kill", 3, controllers="all", disk="keep")
    for area in areas:
        s.excuse(area, 36.5, 44.5)
    s.lull(41, 15)


SCHEDULES = {schedule.__name__: schedule for schedule in (storm, keepers, remodel, blackout)}
