"""Everything that an episode acts on, and the lull that follows each."""
import contextlib
import json
import random
import time

from record import Events
from rig import Void
from rig.disks import mount
from rig.network import Network, address
from rig.processes import Helper
from rig.waiting import now

from . import grid
from .cluster import Cluster
from .dispatcher import Dispatcher
from .keys import Keys
from .operators import Operators

LULL_S = 8.5  # The brief's 5 s, and time to see that the setpoints stay right and that the timers end.
REJOIN_S = 30


class Stage:
    def __init__(self, poletop, folder, schedule, seed, controllers, links, keepers, dispatch, before):
        self.rng = rng = random.Random(f"{schedule} {seed}")
        self.links, self.events = links, Events(folder)
        self.first_model = self.model = grid.generate(controllers, "harsh" if links == "harsh" else "standard", rng, keepers)
        self.second_buses = grid.second_buses(self.model, rng)
        self.events.add("setup", schedule=schedule, seed=seed, links=links, model=self.model, dispatch=dispatch, unix=time.time())
        self.controllers = list(self.model["controller"])
        self.poles = [name for name, row in self.model["controller"].items() if row["kind"] == "pole"]
        self.gateways = [f"bus/{bus}" for bus in self.model["bus"]]
        self.timekeepers = [f"feeder/{feeder}" for feeder in self.model["feeder"]]  # gateways that run only if an episode adds them
        self.whole_grid = seed % 2 == 0 and links != "harsh"
        self.awaited = []  # keepers whose disks were harmed, until they are seen to follow
        work, logs = folder / "work", folder / "logs"
        for path in (work, logs):
            path.mkdir()
        mount(work, "size=4g")
        self.addresses = {name: address(n) for n, name in enumerate(self.controllers + self.gateways + self.timekeepers)}
        self.spares = {name: address(n, is_spare=True) for n, name in enumerate(self.controllers)}
        self.network = Network(self.addresses, self.spares.values(), links, self.events.add)
        self.cluster = Cluster(before or poletop, self.model, self.addresses, self.network.listen_port(), work, logs, self.events, rng)
        self.operators = Operators(before or poletop, self.model, work, self.events, rng)
        self.poletop, self.dispatch, self.operators.exports = poletop, dispatch, dispatch and not before
        self.operators.knows_stop = not before
        self.dispatcher, self.keys = Dispatcher(self.operators, self.model, seed), Keys(self.cluster)
        (work / "equipment.json").write_text(json.dumps(
            dict(seed=seed, model=self.model, log=str(folder / "equipment.log"), gateways=self._wiring())))
        self.equipment = Helper("play.equipment", work / "equipment.json")

    def open(self):
        self.events.add("episode", name="start")
        self.cluster.start(self.controllers + self.gateways)
        if not self.operators.deploy(self.whole_grid, self.model, timeout=30):
            raise Void("the first deploy was not saved")
        time.sleep(8)  # The documents allow a cold start 20 s.
        self.lull()
        self.cluster.back_up(self.cluster.nodes)

    def play(self, episode):
        self.events.add("episode", name=episode.__name__)
        self.equipment.tell({"still": False})
        if self.operators.exports:
            self.dispatcher.work()
        time.sleep(2)
        episode(self)
        self.lull()

    def close(self):
        self.equipment.finish()
        self.cluster.close()
        if self.network.relay:
            self.network.relay.finish()

    def lull(self, length=LULL_S):
        """Ends every fault, and holds the readings still until `length` after that and after the last new revision."""
        self.equipment.tell({"still": True, "churn": [], "flicker": False})
        self.network.heal()
        self.cluster.free_disks()
        self.cluster.start(self.cluster.nodes)
        since = now()
        self.dispatcher.rest()
        changed = now()
        revision = None
        while now() < changed + length or revision is None:
            facts = self.operators.read("facts")
            if facts and facts["revision"] != revision:
                revision, changed = facts["revision"], now()
            if now() > since + 90:
                break
            self.await_keepers(0)
            time.sleep(0.5)
        self.operators.read("watch", "limit", "--once", timeout=10)
        self.operators.read("facts", timeout=10)
        self.events.add("lull", since=since)
        self.await_keepers(REJOIN_S)

    def await_keepers(self, seconds):
        """Waits until every keeper whose disk was harmed is sound again. Only then may another's be."""
        end = now() + seconds
        while self.awaited:
            status = self.operators.read("status") or {}
            sound = [k["name"] for k in status.get("keepers", []) if k["role"] in ("leader", "follower")]
            self.awaited = [name for name in self.awaited if name not in sound]
            if now() >= end:
                break
            time.sleep(0.3)

    def leader(self):
        return (self.operators.read("status") or {}).get("leader") or self.rng.choice(self.cluster.keepers)

    def area(self, area):
        return [name for name, row in self.first_model["controller"].items() if row["substation"] == area]

    def gateways_of(self, area):
        return [f"bus/{bus}" for bus in self.model["bus"] if grid.area_of(self.model, bus) == area]

    def some(self, names, share):
        return self.rng.sample(names, max(1, round(share * len(names))))

    def crash(self, names, disks=("same",)):
        """Kills these, and gives each one of those disks. One keeper at most has a harmed disk at a time."""
        self.cluster.kill(names)
        for name in names:
            disk = self.rng.choice(disks)
            if name in self.cluster.keepers and disk != "same":
                if self.awaited and name not in self.awaited:
                    disk = "same"
                else:
                    self.awaited = [name]
                    self.events.add("harmed keeper", node=name)
            self.cluster.set_disk(name, disk)

    def deploy_grid(self, model, **how):
        if self.operators.deploy(model=model, **how):
            self.model = model

    def readdress(self, controller):
        """Edits its address in the grid, runs `init` again, restarts it there, and deploys."""
        self.cluster.kill([controller])
        self.addresses[controller], self.spares[controller] = self.spares[controller], self.addresses[controller]
        model = grid.with_address(self.model, controller, self.addresses[controller])
        self.cluster.init(model)
        self.cluster.start([controller])
        self.deploy_grid(model, must=["P39", "saved"])

    @contextlib.contextmanager
    def serving(self, fast=None, steady=None, spared=()):
        """Says which promises call for cuts within 1 s, and for no fail-safe, while this lasts. `spared` feeders are left out."""
        since = now()
        yield
        if self.links != "harsh":
            self.events.add("serving", since=since, fast=fast, steady=steady, spared=list(spared))

    def _wiring(self):
        devices = {gateway: [gateway] for gateway in self.gateways}
        for table in ("inverter", "relay"):
            for name, row in self.model[table].items():
                devices[f"bus/{row['bus']}"].append(f"{table}/{name}")
        for name, bus in self.second_buses.items():
            devices[f"bus/{bus}"].append(f"inverter/{name}")
        return {gateway: dict(socket=self.cluster.socket(gateway), devices=devices[gateway]) for gateway in self.gateways}
