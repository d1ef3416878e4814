"""A drawn grid, running: two areas, of which one has no keeper, and two feeders of two buses."""

from functools import partial
from random import Random
from time import sleep

from rig.equipment import Equipment, Readings
from rig.files import write
from rig.grids.network import Network
from rig.sep2 import certify
from rig.waiting import background, now

from .equipment import RATED_KW, Device, OnModbus, OnSocket
from .homes import CELLS, PORT, Home

KEEPERS = ["s0", "s1", "s2"]
CONTROLLERS = dict.fromkeys(KEEPERS, "a,substation") | {"p0": "a,pole", "s3": "b,substation", "p1": "b,pole"}
# Each one's feeder and pole.
BUSES = {"b0": ("f0", "p0"), "b1": ("f0", "p0"), "b2": ("f1", "p1"), "b3": ("f1", "p1")}
GATEWAYS = [f"bus/{it}" for it in BUSES]
SERVER = "the IEEE 2030.5 server"
OPERATORS = "--operator ann=operate --operator bob=operate --operator vpp=administer,program:market,fact:dispatch"
INVERTERS = [f"inverter/i{n}" for n in range(6)]
# These are wired to every gateway.
MOVABLE = INVERTERS[:2]
BATTERIES = ["battery/s0", "battery/s1"]


def short(device: str) -> str:
    return device.split("/")[1]


class Meter(Equipment):
    """A bus's sensor, which also reads its `mark` back."""

    def statuses(self) -> list[dict[str, object]]:
        return [{"device": it["device"], "output": "mark", "value": it["value"]} for it in self.latest() if it]


class World(Network):
    """`is_rough` and `has_known` are the options of `stops`."""

    def __init__(self, poletop: str, rng: Random, is_rough: bool, has_known: bool) -> None:
        links = rng.choice(["direct", "standard"])
        super().__init__(poletop, CONTROLLERS, links if is_rough else "direct")
        self.is_rough, self.has_known, self.began = is_rough, has_known, now()
        self.leases = rng.choice([(2,), (2, 10, 60), (10, 60, 600), (10, 60, 600)])
        self.feeder_of = {bus: feeder for bus, (feeder, _) in BUSES.items()}
        self.bus_of = {it: rng.choice(list(BUSES)) for it in [*INVERTERS, *BATTERIES, "contactor/c0"]}
        self.batch = {it: rng.choice([0, 0, 1, 1, 1] + [2, 3] * (it in INVERTERS[4:])) for it in INVERTERS}
        self.pu = dict.fromkeys(BUSES, 1.0)
        # A home needs a long lease, and its server is not behind the relay.
        has_home = min(self.leases) > 2 and self.network.links == "direct"
        self.home = Home(INVERTERS[2]) if has_home else None
        self.init(f"--keepers {','.join(KEEPERS)} {OPERATORS}", **self._tables())
        self.devices = {name: self._draw_device(rng, name) for name in self.bus_of}
        for bus in BUSES:
            here = [it for it in self.devices.values() if self.bus_of[it.name] == bus]
            self.wire(f"bus/{bus}", *(it.inverter.entry(short(it.name)) for it in here if isinstance(it, OnModbus)))
            Meter(self, f"bus/{bus}", [f"bus/{bus}"], partial(self._voltage, bus))
        self.start(*self.controllers, *GATEWAYS)
        if self.home:
            certify("cluster/sep2/server")
            settings = f'listen = "127.0.0.1:{PORT}"', "trust_clock = true", 'registration = "out-of-band"'
            write("cluster/sep2/sep2.toml", *settings)
        background(self._tick)

    def start(self, *nodes: str) -> None:
        super().start(*(it for it in nodes if it != SERVER))
        if SERVER in nodes:
            self.serve(SERVER, "sep2 cluster/sep2/sep2.toml")

    def say(self, text: str) -> None:
        print(f"{now() - self.began:7.2f}  {text}", flush=True)

    def is_under(self, device: str, row: str) -> bool:
        bus = self.bus_of[device]
        return row in (device, f"bus/{bus}", f"feeder/{self.feeder_of[bus]}")

    def _tables(self) -> dict[str, list[str]]:
        tables = {
            "feeder": ["id,controller", "f0,p0", "f1,p1"],
            "bus": ["id,feeder,controller", *(f"{bus},{feeder},{pole}" for bus, (feeder, pole) in BUSES.items())],
            "inverter": [f"id,bus,rated_kw,batch,sep2,{','.join(CELLS)}"],
        }
        for device, bus in self.bus_of.items():
            cells = (
                [self.home.lfdi, *CELLS.values()] if self.home and device == self.home.name else [""] * (1 + len(CELLS))
            )
            more = f",{RATED_KW},{self.batch[device]},{','.join(cells)}" if device in self.batch else ""
            tables.setdefault(device.split("/")[0], ["id,bus"]).append(f"{short(device)},{bus}{more}")
        return tables

    def _draw_device(self, rng: Random, name: str) -> Device:
        kind, has_own_timer, is_mute = rng.choice([0, 103, 701]), rng.random() < 0.5, rng.random() < 0.15
        if self.home and name == self.home.name:
            return self.home
        if kind and name in INVERTERS and name not in MOVABLE:
            # A known issue: a stop is confirmed at a model 704 that is at 0 already, and keeps its reversion value.
            return OnModbus(name, kind)
        gateways = GATEWAYS if name in MOVABLE else [f"bus/{self.bus_of[name]}"]
        return OnSocket(name, [self.socket(it) for it in gateways], has_own_timer, not (is_mute and self.has_known))

    def _voltage(self, bus: str) -> Readings:
        return {(f"bus/{bus}", "voltage"): {"pu": self.pu[bus]}}

    def _tick(self) -> None:
        while True:
            sleep(0.05)
            for device in self.devices.values():
                device.tick()
