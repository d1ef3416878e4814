"""Write a scenario with its grids and programs: scenarios.py BINARY KIND SEED DIR."""
import csv
import json
import random
import subprocess
import sys
from pathlib import Path

DISKS = ["keep", "old", "empty", "corrupt"]


def small_grid(rng):
    """Five areas of uneven feeders, in which a pole may serve several feeders."""
    grid = {name: [] for name in ("controller", "feeder", "bus", "line", "inverter")}
    for area in "abcde":
        heads = [f"{area}s{i}" for i in range(2)]
        poles = [f"{area}p{i}" for i in range(18 if area == "a" else rng.randint(3, 6))]
        grid["controller"] += [
            dict(id=c, substation=area, kind="substation" if c in heads else "pole") for c in heads + poles
        ]
        for head in heads:
            feeder = f"{head}f"
            grid["feeder"].append(dict(id=feeder, controller=head, base_kv=12.47, source_pu=1.02))
            hosts = [head] + rng.sample(poles, rng.randint(len(poles) * 2 // 3, len(poles)))
            for i, host in enumerate(hosts):
                bus = f"{feeder}b{i}"
                grid["bus"].append(dict(id=bus, feeder=feeder, controller=host, load_kw=4, load_kvar=1))
                if i:
                    grid["line"].append(dict(from_bus=f"{feeder}b{rng.randrange(i)}", to_bus=bus, r_ohm=0.3, x_ohm=0.3))
                    for j in range(rng.randint(1, 3)):
                        grid["inverter"].append(dict(id=f"{bus}i{j}", bus=bus, rated_kw=rng.randint(4, 12)))
    return grid


def lakeshore(binary, seed, folder):
    command = [binary, "generate", "lakeshore", "--controllers", "1000", "--seed", str(seed), "--out", folder]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    return {path.stem: list(csv.DictReader(path.open())) for path in folder.glob("*.csv")}


class Scenario:
    def __init__(self, grid, rng, folder):
        self.grid, self.rng, self.folder = grid, rng, folder
        self.events, self.puts, self.edition = [], 0, 1
        self.everyone = [c["id"] for c in grid["controller"]]
        self.poles = [c["id"] for c in grid["controller"] if c["kind"] == "pole"]
        self.heads = sorted({f["controller"] for f in grid["feeder"]})
        feeder_of = {b["id"]: b["feeder"] for b in grid["bus"]}
        pilots = {feeder_of[i["bus"]]: i["id"] for i in grid["inverter"]}
        for inverter in grid["inverter"]:
            inverter.update(weight=rng.randint(1, 9), pilot=int(pilots[feeder_of[inverter["bus"]]] == inverter["id"]))
        self.feeders = sorted(pilots)
        grid["tag"] = [dict(feeder=f["id"], k=0, n=0) for f in grid["feeder"]]
        grid["era"] = [dict(k=0, n=0)]
        self.write_grid()
        self.write_program()

    def write_grid(self):
        folder = self.folder / f"grid{self.edition}"
        folder.mkdir(exist_ok=True)
        for name, rows in self.grid.items():
            if rows:
                with (folder / f"{name}.csv").open("w", newline="") as file:
                    writer = csv.DictWriter(file, list(rows[0]))
                    writer.writeheader()
                    writer.writerows(rows)
        return folder.name

    def write_program(self):
        path = self.folder / f"edition{self.edition}.rules"
        path.write_text(Path(__file__).with_name("witness.rules").read_text().replace("EDITION", str(self.edition)))
        return path.name

    def event(self, at, do, lasting=None, **fields):
        self.events.append(dict(at=round(at, 3), do=do, **fields, **({"for": round(lasting, 3)} if lasting else {})))

    def put(self, at, everywhere=False):
        self.puts += 1
        row = dict(k=self.puts, n=2 ** (self.puts - 1))
        if not everywhere:
            row["feeder"] = self.rng.choice(self.feeders)
        self.event(at, "put", relation="era" if everywhere else "tag", row=row)
        return row

    def deploy(self, at, remodel=False):
        """A new edition; `remodel` also adds, retires and reweighs inverters, and moves buses to other poles."""
        self.edition += 1
        fields = dict(program=self.write_program())
        if remodel:
            inverters = self.grid["inverter"]
            retired, twin, heavier = self.rng.sample([i for i in inverters if not i["pilot"]], 3)
            inverters.remove(retired)
            inverters.append(dict(twin, id=f"new{self.edition}"))
            heavier["weight"] += 10
            area = {c["id"]: c["substation"] for c in self.grid["controller"]}
            for bus in self.rng.sample([b for b in self.grid["bus"] if b["controller"] in self.poles], 4):
                bus["controller"] = self.rng.choice([p for p in self.poles if area[p] == area[bus["controller"]]])
            fields["grid"] = self.write_grid()
        self.event(at, "deploy", **fields)

    def surge(self, at, lasting, count, period=100):
        buses = [b["id"] for b in self.rng.sample(self.grid["bus"], count)]
        self.event(at, "oscillate", lasting, buses=buses, centre_pu=1.15, amplitude_pu=0.05, period=period)

    def some(self, count):
        return self.rng.sample(self.poles, count - 1) + [self.rng.choice(self.heads)]

    def finish(self, seed, freeze_at, links):
        self.surge(freeze_at - 1, 20, len(self.feeders) // 2)
        self.event(freeze_at, "freeze")
        head = dict(grid="grid1", program="edition1.rules", seconds=freeze_at + 9, seed=seed, sun=0.6)
        sections = [("", head), ("[links]", links), ("[devices]", dict(noise_pu=0.0002, noise_kw=0.01))]
        sections += [("[[event]]", e) for e in sorted(self.events, key=lambda e: e["at"])]
        text = "".join(f"{title}\n" + "".join(f"{k} = {toml(v)}\n" for k, v in body.items()) for title, body in sections)
        (self.folder / "scenario.toml").write_text(text)


def toml(value):
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{k} = {toml(v)}" for k, v in value.items()) + " }"
    return json.dumps(value)


def calm(s):
    """Changes, clock steps and silent sensors, with no controller failing."""
    s.surge(1, 1.5, 6)
    row = s.put(3)
    s.deploy(5)
    s.event(6, "clock", controllers=s.some(12), offset=-86400)
    s.put(8, everywhere=True)
    s.event(9, "clock", controllers="keepers", offset=3600)
    s.event(10, "delete", relation="tag", row=dict(feeder=row["feeder"], k=row["k"]))
    s.deploy(12, remodel=True)
    s.surge(14, 4, 4, period=0.4)
    s.event(18, "mute", 4, buses=[s.rng.choice(s.grid["bus"])["id"]], inverters=[s.rng.choice(s.grid["inverter"])["id"]])
    return 25


def swap(s):
    """With no fault at all, a new grid model has two poles of one feeder exchange their buses."""
    a, b = s.rng.sample([b for b in s.grid["bus"] if b["feeder"] == "as0f" and b["controller"] in s.poles], 2)
    a["controller"], b["controller"] = b["controller"], a["controller"]
    s.deploy(2)
    s.events[-1]["grid"] = s.write_grid()
    return 14


def moves(s):
    """With no fault at all, one grid model moves a bus, and the next swaps it with another."""
    a, b, c = s.rng.sample([b for b in s.grid["bus"] if b["feeder"] == "as0f" and b["controller"] in s.poles], 3)
    a["controller"] = c["controller"]
    s.deploy(2)
    s.events[-1]["grid"] = s.write_grid()
    a["controller"], b["controller"] = b["controller"], a["controller"]
    s.deploy(5)
    s.events[-1]["grid"] = s.write_grid()
    return 14


def reboots(s):
    for i, disk in enumerate(DISKS):
        at = 2 + 5 * i
        s.put(at - 0.1)
        s.event(at, "kill", s.rng.uniform(0.2, 4), controllers=s.rng.sample(s.poles, 6), disk=disk)
        s.event(at + 0.3, "kill", s.rng.uniform(0.2, 2), controllers=[s.rng.choice(s.heads)], disk=disk)
        s.surge(at + 0.5, 1.5, 3)
    s.deploy(6.5)
    s.deploy(12.2, remodel=True)
    return 25


def leaders(s):
    """The leader fails during bursts of saves, each time in another way."""
    faults = [("kill", dict(disk="old")), ("pause", {}), ("cut", dict(one_way=True)), ("kill", dict(disk="corrupt"))]
    for i, (do, fields) in enumerate(faults):
        at = 2 + 7 * i
        for before in (0.3, s.rng.uniform(0.03, 0.15), 0.01, -0.5):
            s.put(at - before, everywhere=before == 0.3)
        s.event(at, do, 3, controllers="leader", **fields)
    s.deploy(8.95)
    return 31


def blackout(s):
    """All keepers go down just after a save; later every controller does."""
    s.put(1.5)
    s.deploy(2)
    s.event(2.4, "kill", 7, controllers="keepers")
    s.event(4, "kill", 1, controllers=s.rng.sample(s.poles, 4), disk="old")
    s.put(5)
    s.put(14, everywhere=True)
    s.put(15.7)
    s.event(16, "kill", 2, controllers="all")
    s.event(16.01, "kill", 2, controllers="leader", disk="old")
    s.put(23)
    return 27


def splits(s):
    """Pauses and cuts of every kind amid deploys, on links that reorder and duplicate."""
    s.event(0.5, "links", 22, reorder=0.2, duplicate=0.1, loss=0.03)
    for i in range(12):
        at, lasting, who = 1 + 1.5 * i, s.rng.uniform(0.4, 5), s.some(s.rng.randint(1, 5))
        if i % 4 == 0:
            s.event(at, "pause", lasting, controllers=who)
        else:
            s.event(at, "cut", lasting, controllers=who, one_way=i % 4 == 2, devices=i % 4 == 3)
        if i % 4 == 1:
            s.deploy(at + 0.2, remodel=i > 1)
        else:
            s.put(at + 0.2, everywhere=i % 4 == 0)
    s.event(7, "clock", controllers=s.some(10), offset=-500)
    s.surge(3, 15, 5, period=0.6)
    return 25


def stranded(s):
    """A whole area sleeps through changes, then wakes with bad disks while the keepers are away."""
    area = s.rng.choice("abcde")
    poles = [p for p in s.poles if p.startswith(area)]
    s.put(1)
    s.event(2, "pause", 9, controllers=poles[::2])
    s.event(2, "cut", 12, controllers=poles[1::4])
    s.deploy(3, remodel=True)
    s.put(4, everywhere=True)
    s.deploy(6, remodel=True)
    s.event(8, "kill", 9, controllers="keepers")
    s.event(9, "kill", 1, controllers=[p for p in s.poles if p not in poles], disk="old")
    s.event(12, "kill", 1, controllers=poles, disk=s.rng.choice(DISKS[1:]))
    s.put(20)
    return 24


def chaos(s):
    """Overlapping faults and changes at random. Only poles lose their disks, and one leader."""
    for _ in range(24):
        at, lasting = s.rng.uniform(1, 17), s.rng.uniform(0.1, 4)
        do = s.rng.choice(["kill", "kill", "pause", "cut", "cut"])
        who = s.rng.choice([s.some(2), s.some(8), s.some(2), "leader"])
        if do == "kill":
            disk = s.rng.choice(DISKS)
            s.event(at, do, lasting, controllers=who if disk == "keep" else s.rng.sample(s.poles, 5), disk=disk)
        elif do == "cut":
            s.event(at, do, lasting, controllers=who, one_way=s.rng.random() < 0.5, devices=s.rng.random() < 0.3)
        else:
            s.event(at, do, lasting, controllers=who)
    s.event(s.rng.uniform(1, 17), "kill", 1, controllers="leader", disk=s.rng.choice(DISKS[1:]))
    for at in sorted(s.rng.uniform(1, 17) for _ in range(10)):
        if s.rng.random() < 0.4:
            s.deploy(at, remodel=True)
        else:
            s.put(at, everywhere=s.rng.random() < 0.5)
    return 26


def full(s):
    """Full load: 3% of the controllers are killed at once, twice, amid saves and a deploy."""
    s.surge(1, 1.5, 60)
    s.put(2)
    s.put(4.5)
    s.event(5, "kill", 4, controllers=s.rng.sample(s.everyone, 30), disk="keep")
    s.surge(5.2, 1.5, 60)
    s.put(6)
    s.deploy(8)
    s.put(12.8)
    s.event(13, "kill", 3, controllers="leader", disk="old")
    s.event(13, "kill", 3, controllers=s.rng.sample(s.poles, 30), disk="empty")
    s.event(14, "pause", 2.5, controllers=s.some(5))
    s.event(14, "cut", 3, controllers=s.some(5), one_way=True)
    s.put(16)
    return 23


if __name__ == "__main__":
    binary, kind, seed, folder = sys.argv[1], sys.argv[2], int(sys.argv[3]), Path(sys.argv[4])
    folder.mkdir(parents=True)
    rng = random.Random(f"{kind}{seed}")
    scenario = Scenario(lakeshore(binary, seed, folder / "grid1") if kind == "full" else small_grid(rng), rng, folder)
    schedule = {f.__name__: f for f in (calm, swap, moves, reboots, leaders, blackout, splits, stranded, chaos, full)}[kind]
    scenario.finish(seed, schedule(scenario), dict(delay_ms=20, jitter_ms=10, loss=0.01))
