"""A case is a grid, programs and a schedule, drawn from a seed and written out as a scenario."""
import json
import random
import subprocess
import time

import grids
import programs

STANDARD = {"delay_ms": 20, "jitter_ms": 10, "loss": 0.01}
GRIDS = {
    "hamlet": dict(controllers=12),
    "town": dict(controllers=48),
    "city": dict(controllers=100),
    "twigs": dict(controllers=60, inverters=600, feeders=100, largest=12),
    "trunk": dict(controllers=60, inverters=1200, feeders=6, largest=800),
    "tangle": dict(controllers=40),
    "full": dict(controllers=1000),
}
DISKS = ["keep", "empty", "old", "corrupt"]


def toml(value):
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {toml(item)}" for key, item in value.items()) + " }"
    return json.dumps(value)


class Case:
    def __init__(self, binary, folder, size, seed):
        self.binary, self.folder, self.seed, self.rng = binary, folder, seed, random.Random(seed)
        self.grid = grids.generate(binary, folder / "grid", seed, **GRIDS[size])
        if size == "tangle":
            self.grid = grids.reassigned(self.grid, self.rng, 0.6)
            grids.write(self.grid, folder / "grid")
        self.areas = list(grids.areas(self.grid).values())
        self.everyone = [row["id"] for row in self.grid["controller"]]
        self.substations = [row["id"] for row in self.grid["controller"] if row["kind"] == "substation"]
        self.events, self.programs, self.links = [], {}, dict(STANDARD)
        self.outputs, self.scope, self.optional = ["limit", "proof"], "feeder", False
        self.timely, self.devices = True, {"noise_pu": 0.0002, "noise_kw": 0.01}
        self.large = size == "full"
        if seed % 2:  # At full size, `limit` alone is the brief's load; with `proof` it is nearly twice that.
            self.outputs = ["limit"] if self.large else ["limit", "proof", "alarm"]

    def add(self, at, do, lasting=None, **fields):
        self.events.append({"at": round(at, 3), "do": do, **fields} | ({"for": round(lasting, 3)} if lasting else {}))

    def some(self, names, share):
        return self.rng.sample(names, max(1, round(len(names) * share)))

    def fail(self, at, names, lasting, how=None):
        how = how or self.rng.choice(["kill", "kill", "pause", "cut", "one_way", "island"])
        do, fields = {"kill": ("kill", {"disk": self.rng.choice(DISKS)}), "pause": ("pause", {}), "cut": ("cut", {}),
                      "one_way": ("cut", {"one_way": True}), "island": ("cut", {"devices": True})}[how]
        if do != "kill" or isinstance(names, str):
            return self.add(at, do, lasting, controllers=names, **fields)
        # Any substation may be a keeper, of which only one at a time may have a bad disk: see `keepers`.
        for group, disk in (set(names) - set(self.substations), fields["disk"]), (set(names) & set(self.substations), "keep"):
            if group:
                self.add(at, do, lasting, controllers=sorted(group), disk=disk)

    def edition(self):
        number = len(self.programs) + 1
        program = {"edition": number, "outputs": self.outputs, "scope": self.scope, "optional": self.optional}
        self.programs[f"{number}.rules"] = program
        (self.folder / f"{number}.rules").write_text(programs.text(program))
        return f"{number}.rules"

    def deploy(self, at, remodel=False):
        self.programs or self.edition()
        fields = {"program": self.edition()}
        if remodel:
            fields["grid"] = f"grid{len(self.programs)}"
            grids.write(grids.remodelled(self.grid, self.rng), self.folder / fields["grid"])
        self.add(at, "deploy", **fields)

    def fact(self, at, relation=None):
        rng = self.rng
        relation = relation or rng.choice(["tag", "bound", "bound", "spared"])
        if relation == "tag":
            return self.add(at, "put", relation="tag", row={"n": len(self.events) % 99 + 1})
        row = {"feeder": rng.choice(self.grid["feeder"][:12])["id"]} if relation == "bound" else {
            "inverter": rng.choice(self.grid["inverter"][:40])["id"]}
        if rng.random() < 0.25:
            return self.add(at, "delete", relation=relation, row=row)
        self.add(at, "put", relation=relation, row=row | ({"pu": rng.randrange(1044, 1060) / 1000} if "feeder" in row else {}))

    def waves(self, until):
        """One bus of each feeder goes over its limit every 6 s, each at its own phase."""
        for feeder in self.grid["feeder"]:
            bus = self.rng.choice([row["id"] for row in self.grid["bus"] if row["feeder"] == feeder["id"]])
            start = self.rng.uniform(0, 6)
            self.add(start, "oscillate", until - start, buses=[bus], centre_pu=1.055, amplitude_pu=0.025, period=6)

    def hosts(self):
        """Each site's hosts, as a short run says."""
        self.programs or self.edition()
        scenario, profile = self.folder / "hosts.toml", self.folder / "profile.toml"
        scenario.write_text('grid = "grid"\nprogram = "1.rules"\nseconds = 3\n')
        run = subprocess.Popen([self.binary, "run", scenario, "--live", "--profile", profile],
                               stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        sites = []
        while run.poll() is None and not sites:
            time.sleep(0.3)
            answer = subprocess.run([self.binary, "sites", "--json", "--timeout=3s", "--profile", profile], capture_output=True)
            sites = [s for s in json.loads(answer.stdout or "{}").get("sites", []) if len(s["hosts"]) >= 3]
        run.wait()
        return {site["name"]: site["hosts"] for site in sites}

    def write(self):
        """Readings freeze about when the last fault ends, so that either of convergence's limits may be the tight one."""
        self.programs or self.edition()
        calm = max(e["at"] + e.get("for", 0) for e in self.events)
        freeze = calm + self.rng.choice([-2, 0, 2.2])
        self.waves(freeze + 3)
        self.add(freeze, "freeze")
        self.events.sort(key=lambda event: event["at"])
        self.seconds = round(calm + (9 if any(e["do"] in ("put", "deploy") for e in self.events) else 7.5) + 2, 1)
        settings = {"grid": "grid", "program": "1.rules", "seconds": self.seconds, "seed": self.seed, "sun": 0.35,
                    "links": self.links, "clocks": {"drift_ppm": 500},
                    "devices": self.devices}
        lines = [f"{key} = {toml(value)}" for key, value in settings.items()]
        lines += ["event = ["] + [f"  {toml(event)}," for event in self.events] + ["]", ""]
        (self.folder / "scenario.toml").write_text("\n".join(lines))
        requests = [{"do": "deploy", "program": "1.rules", "grid": "grid"}]
        requests += [e for e in self.events if e["do"] in ("put", "delete", "deploy")]
        plan = {"programs": self.programs, "events": self.events, "requests": requests, "timely": self.timely}
        (self.folder / "plan.json").write_text(json.dumps(plan))
