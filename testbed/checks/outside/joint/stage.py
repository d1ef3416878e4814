"""The cluster, its services and its clients, and the lull that follows each episode."""

import contextlib
import json
import random
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from play import grid
from play.cluster import Cluster, Node
from play.operators import Operators
from record import Events
from rig import Void
from rig.disks import mount
from rig.network import Network, address
from rig.rooftops import Rooftops
from rig.sep2 import certify
from rig.waiting import background, now

from . import clients
from .model import CLOCK_ERROR_S, POLL_S, UNSCHEDULED, Event, Grid, Saved, Spelt, Timeline
from .teams import KEYS, Teams

HOMES, SERVER = 120, "127.0.0.1:8443"
LEAST_LULL_S, REJOIN_S = 6.5, 30
# Runs a command that has no `--exit-with-parent`, which the cluster adds to each.
PLAIN = ["bash", "-c", 'exec "${@:1:$#-1}"', "-"]
POINTS = f"""poll_s = 1
stale_s = 5
[modbus]
listen = "127.0.0.1:{clients.MODBUS_PORT}"
[[measurement]]
name = "stamp"
relation = "stamp"
key = ["f0"]
column = "t"
modbus = 0
[[command]]
name = "dial"
fact = "dial"
row = {{}}
column = "n"
range = [0, 99999]
modbus = 0
"""
METERS = f"""trust_clock = true
grid = "cluster/grid"
gateways = "cluster/gateways"
[broker]
address = "mqtt://127.0.0.1:{clients.BROKER_PORT}"
[[input]]
name = "billed"
table = "bus"
topic = "meters"
each = "all"
device.id = "bus"
time = "ts"
columns.stamp = {{ field = "stamp" }}
"""


class Notes(Events):
    """Also keeps the operators' changes at hand."""

    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self.changes: list[Event] = []

    def add(self, kind: str, **fields: Any) -> None:
        super().add(kind, **fields)
        if kind == "change":
            self.changes.append({"t": now(), **fields})


class Stage:
    def __init__(self, poletop: str, before: str | None, folder: Path, seed: int, controllers: int, links: str) -> None:
        self.poletop, self.folder, self.work, self.links = poletop, folder, folder / "work", links
        self.rng, self.events = random.Random(seed), Notes(folder)
        self.model = grid.generate(controllers, "standard", self.rng)
        del self.model["relay"]
        self.grid = Grid(self.model)
        self.controllers, self.gateways = list(self.model["controller"]), [f"bus/{it}" for it in self.model["bus"]]
        self.rooftops = [f"roofs-{it}" for it in self.model["feeder"]]
        self.services: list[str] = []
        for path in (self.work, folder / "logs"):
            path.mkdir()
        mount(self.work, "size=4g")
        self.addresses = {it: address(n) for n, it in enumerate(self.controllers + self.gateways + self.rooftops)}
        self.network = Network(self.addresses, (), links, self.events.add)
        port, first = self.network.listen_port(), before or poletop
        self.cluster = Cluster(
            first, self.model, self.addresses, port, self.work, folder / "logs", self.events, self.rng
        )
        self.operators = Operators(first, self.model, self.work, self.events, self.rng)
        self.teams = Teams(self.operators, self.grid, self.saved, self.rng)
        self.world = clients.World(self.grid, seed)
        sockets = {it: self.cluster.socket(f"bus/{it}") for it in self.model["bus"]}
        self.equipment = clients.Equipment(self.world, sockets, self.events.add)
        self.equipment.offers_timers = not before
        self.polls: dict[str, Event] = {}
        self.harmed: list[str] = []
        self.fleet: Any = None
        self.events.add("setup", seed=seed, links=links, model=self.model, unix=time.time())

    def saved(self) -> Saved:
        return Timeline(list(self.events.changes)).states[-1]

    def open(self) -> None:
        self.events.add("episode", name="start")
        self.cluster.start(self.controllers + self.gateways)
        background(self.equipment.run)
        if not any(self.teams.deploy("main", "--grid", self.work / "cluster/grid") for _ in range(4)):
            raise Void(f"the first deploy was not saved: {self.events.changes[-1]}")
        time.sleep(6)
        self.lull()
        self.cluster.back_up(self.cluster.nodes)

    def serve(self, name: str, *command: object, data: Path | None = None) -> None:
        """Makes that a node, which faults can strike. Run again, it gives the node a new command."""
        words: list[str | Path] = [*PLAIN, *map(str, command)]
        node = self.cluster.nodes.get(name) or Node(name, data or self.work / name, words)
        node.command = words
        node.disk.path.mkdir(parents=True, exist_ok=True)
        with self.cluster.lock:
            self.cluster.nodes[name] = node
        self.services += [name] * (name not in self.services)
        self.cluster.start([name])

    def open_control_room(self) -> None:
        poletop, profiles = self.cluster.poletop, self.work / "cluster/operators"
        if "scada" not in self.services:
            (self.work / "points.toml").write_text(POINTS)
            background(clients.master, self.world, self.events.add)
        history = self.work / "historian/data"
        self.serve(
            "historian", poletop, "historian", history, "--period", "10s", "--profile", profiles / "operate.toml"
        )
        self.serve("scada", poletop, "scada", self.work / "points.toml", "--profile", profiles / "eve.toml")

    def add_teams(self) -> None:
        """Adds the homes and their server, the meters and their broker, and the other programs with their keys."""
        record = self.folder / "polls.jsonl"
        self.fleet = Rooftops(
            Path(self.poletop), clients=HOMES, record=record, poll_s=POLL_S, polls_to_a_post=5, patience_s=3
        )
        terms = {"poll_s": POLL_S, "post_s": 5 * POLL_S, "clock_error_s": CLOCK_ERROR_S}
        self.model["home"] = {}
        for number, lfdi in enumerate(self.fleet.lfdis):
            bus = self.rng.choice(list(self.model["bus"]))
            feeder = self.model["bus"][bus]["feeder"]
            place = {"controller": self.model["bus"][f"{feeder}b0"]["controller"], "gateway": f"roofs-{feeder}"}
            self.model["home"][f"h{number}"] = {"bus": bus, "sep2": lfdi, **place, **terms}
        self.events.add("homes", rows=self.model["home"])
        self._init_again()
        self.teams.join()
        self.teams.deploy("main", "--grid", self.work / "cluster/grid", lease=2, must=["P39", "saved"])
        for name in self.teams.programs[1:]:
            self.teams.deploy(name, lease=min(self.teams.leases[name]), must=["P103", "saved"])
        inverters = self.rng.sample(list(self.model["inverter"]), len(self.model["inverter"]) // 2)
        (self.work / "enrolled.csv").write_text("\n".join(["inverter", *inverters]))
        sets = {f"enrolled/{it}": True for it in inverters}
        self.teams.change("put", "enrolled", "--from", self.work / "enrolled.csv", "--no-wait", who="market", sets=sets)
        (self.work / "mqtt.toml").write_text(METERS)
        self.serve("broker", shutil.which("mosquitto", path="/usr/sbin:/usr/bin"), "-p", clients.BROKER_PORT)
        self.serve("mqtt", self.poletop, "mqtt", self.work / "mqtt.toml")
        self.serve(
            "server", self.poletop, "sep2", self.work / "cluster/sep2/sep2.toml", data=self.work / "cluster/sep2"
        )
        background(clients.meters, self.world, self.events.add)
        background(self._follow_polls, record)
        for name in self.teams.programs[1:4]:
            for feeder in self.model["feeder"]:
                self.teams.order(name, feeder, self.rng.randint(30, 80))
        time.sleep(6)
        self.fleet.send_to(SERVER)
        self.fleet.join(HOMES, POLL_S)
        time.sleep(2 * POLL_S)

    def play(self, episode: Callable[["Stage"], None]) -> None:
        self.events.add("episode", name=episode.__name__)
        self.world.frozen = None
        time.sleep(1)
        episode(self)
        self.lull(is_exact=episode.__name__ == "stillness")
        if len(self.teams.programs) > 1:
            self._ask_why(self.rng.choice(list(self.model["inverter"])))

    def heal(self) -> None:
        self.world.silent = set()
        self.network.heal()
        self.cluster.resume(list(self.cluster.paused))
        self.cluster.start(list(self.cluster.nodes))

    def lull(self, is_exact: bool = False) -> None:
        """Until every device is right, or has had its lease and 10 s. Only an exact lull waits for the stamps, which may take a lease."""
        self.heal()
        self.world.frozen = self.world.stamp()
        since, saved, right = now(), self.saved(), dict[str, float]()
        devices = [f"{table}/{it}" for table in ("bus", "inverter", "home") for it in self.model.get(table, [])]
        leases = {it: max(edition.lease for edition in self.grid.claimants(saved, it)) for it in devices}
        while True:
            wrong = {it: why for it in devices if (why := self._wrong(saved, it, since, is_exact))}
            right = {it: right.get(it, now()) for it in devices if it not in wrong}
            if now() > since + max([LEAST_LULL_S, *(leases[it] + 10 + 4 * POLL_S for it in wrong)]):
                break
            time.sleep(0.2)
        self.events.add("lull", since=since, right=right, wrong=wrong, leases=leases, is_exact=is_exact)
        for what in ("facts", "overrides", "history", "status"):
            self.operators.read(what, timeout=10, must=["P28", "saved"])
        deadline = now() + REJOIN_S
        while self.harmed and now() < deadline:
            keepers = (self.operators.read("status") or {}).get("keepers", [])
            self.harmed = [
                it
                for it in self.harmed
                if not any(k["name"] == it and k["role"] in ("leader", "follower") for k in keepers)
            ]
        self.events.add("rejoined", absent=self.harmed)

    def crash(self, names: list[str], disks: tuple[str, ...] = ("same",)) -> None:
        """One keeper at most has a harmed disk at a time. The historian's folder is its only copy, and is never harmed."""
        self.cluster.kill(names)
        for name in (it for it in names if it not in self.services):
            disk = self.rng.choice(disks)
            if name in self.cluster.keepers and disk != "same":
                disk, self.harmed = (disk, [name]) if self.harmed in ([], [name]) else ("same", self.harmed)
            self.cluster.set_disk(name, disk)

    @contextlib.contextmanager
    def all_is_well(self) -> Iterator[None]:
        since = now()
        yield
        self.events.add("well", since=since)

    def command(self, *words: object, who: str = "administer") -> str:
        """For what it prints to a person."""
        profile = self.work / f"cluster/operators/{who}.toml"
        arguments = [self.operators.poletop, *map(str, words), "--profile", str(profile)]
        done = subprocess.run(arguments, stdin=subprocess.DEVNULL, capture_output=True, text=True, check=False)
        self.events.add("said", words=arguments[1:-2], status=done.returncode, text=done.stdout + done.stderr)
        return done.stdout + done.stderr

    def expect(self, promise: str, what: str, is_kept: object, seen: object) -> None:
        self.events.add("case", promise=promise, what=what, is_kept=bool(is_kept), seen=str(seen)[:600])

    def close(self) -> None:
        if self.fleet:
            self.fleet.stop()
        self.cluster.close()

    def _wrong(self, saved: Saved, device: str, since: float, is_exact: bool) -> str | None:
        table, name = device.split("/")
        pu, stamp = self.world.pu(self.grid.buses[self.grid.feeder(device)][0]), self.world.stamp()
        held: list[Any]
        if table == "bus":
            held = [self.equipment.holds(device, it) for it in ("tally", "shown")]
            return None if held[0] == held[1] is not None else f"its tally is {held[0]}, and it shows {held[1]}"
        wanted = [self.grid.value(saved, device, pu, stamp), self.grid.failsafe(saved, device)]
        if table == "home":
            poll = self.polls.get(name, {})
            if poll.get("seen", 0) < since or not poll["controls"] and wanted[0] != wanted[1]:
                return f"its last poll was {poll}"
            running = [it for it in poll["controls"] if it["status"] == 1 and it["end"] > time.time()]
            limits = max(running, key=lambda it: it["created"])["limits"] if running else poll["default"]
            held = [round(it.get("opModExpLimW", -1)) for it in (limits, poll["default"])]
            if 100 <= held[0] < 400 and wanted[0] or not is_exact and min(held[0], wanted[0]) >= 1000:
                held[0] = wanted[0]
        else:
            held = [
                self.equipment.holds(device, "limit"),
                self.equipment.last.get((device, "limit"), {}).get("failsafe"),
            ]
            held += [self.equipment.holds(device, "export")]
            wanted += [saved.get(f"envelope/{name}", UNSCHEDULED)]
        digits = 1e5 if is_exact else 1
        is_right = None not in held and [int(it * digits + 0.01 * is_exact) for it in held] == [
            int(it * digits + 0.01 * is_exact) for it in wanted
        ]
        return None if is_right else f"it has {held}, and should have {wanted}"

    def _ask_why(self, inverter: str) -> None:
        outputs = (self.operators.read("why", inverter, timeout=30, must=["P108", "saved"]) or {}).get("outputs", [])
        held = self.equipment.holds(f"inverter/{inverter}", "limit") or 0
        for told in (it for it in outputs if it["output"] == "limit" and (spelt := Spelt.of(held))):
            is_right = spelt and (told["program"], int(told["setpoint"]["value"])) == (spelt.program, int(held))
            self.expect("P108", "`why` names the claim that won", is_right, (inverter, held, told))

    def _follow_polls(self, path: Path) -> None:
        with subprocess.Popen(["tail", "-n", "+1", "-s", "0.1", "-F", path], stdout=subprocess.PIPE) as tail:
            for poll in map(json.loads, tail.stdout or []):
                if "controls" in poll:
                    self.polls[f"h{poll['client']}"] = poll | {"seen": now()}

    def _init_again(self) -> None:
        shutil.rmtree(self.work / "grid")
        grid.write_csv(self.model, self.work / "grid")
        keys = [f"--operator={it}" for it in KEYS]
        subprocess.run(
            [self.poletop, "init", "grid", "--out", "cluster", *keys], cwd=self.work, check=True, capture_output=True
        )
        for name in self.controllers + self.gateways:
            self.cluster._configure(name)
        server = self.work / "cluster/sep2"
        (server / "sep2.toml").write_text(f'listen = "{SERVER}"\ntrust_clock = true\n')
        certify(server / "server")
        for config in server.glob("gateways/*/gateway.toml"):
            listen = f"{self.addresses[config.parent.name]}:{self.network.listen_port()}"
            config.write_text(f'listen = "{listen}"\n{config.read_text()}')
