"""A grid whose readings are all in one table, so that `poletop eval` can say what they should give."""

import csv
import random
from collections.abc import Mapping, Sequence
from functools import partial
from time import sleep

from ..cluster import Cluster
from ..equipment import Equipment, Readings
from ..story import needs, now, until, write

BUSES = [f"b{n}" for n in range(4)]
CHAIN = """
table  bus(id; controller)                 at controller.
table  link(near: bus, far: bus)           at near.
input  flow(bus; kw: number, kvar: number) at bus.
output limit(bus; kw: number)              at bus take min.
failsafe limit(B, -1) if bus(B, _).
limit(B, 5) if bus(B, _).
"""


class Metered(Cluster):
    def __init__(self, poletop: str, **tables: Sequence[str]) -> None:
        super().__init__(poletop)
        self.readings: dict[tuple[str, str], dict[str, float]] = {}
        self.lay_out(tables)

    def up(self, gateways: Mapping[str, Sequence[str]]) -> None:
        """`gateways` gives each one's devices."""
        self.start(*self.controllers, *gateways)
        for gateway, devices in gateways.items():
            Equipment(self, gateway, devices, partial(self._readings_of, set(devices)))

    def _readings_of(self, devices: set[str]) -> Readings:
        return {key: values for key, values in list(self.readings.items()) if key[0] in devices}


def late_cuts(poletop: str, rules: str, calm_kw: float) -> str | None:
    """The flow at b0 rests at `calm_kw`, and then jumps to 100. The rules should then give every bus 0 at once."""
    links = [f"b{n},b{n + 1}" for n in range(3)] + [f"b{n + 1},b{n}" for n in range(3)]
    cluster = Metered(poletop, bus=["id,controller", *(f"{bus},p1" for bus in BUSES)], link=["near,far", *links])
    cluster.readings = {(f"bus/{bus}", "flow"): {"kw": calm_kw, "kvar": 0} for bus in BUSES}
    cluster.up({f"bus/{bus}": [f"bus/{bus}"] for bus in BUSES})
    cluster.deploy(CHAIN + rules)
    write("readings/flow.csv", "bus,kw,kvar", *(f"{bus},{calm_kw},0" for bus in BUSES))
    _, *wanted = csv.reader(cluster.must("eval program.rules --grid cluster/grid --readings readings").splitlines())
    held, delays = cluster.record.held, []
    needs(lambda: all(held(f"bus/{bus}") == float(kw) for _, bus, kw, _ in wanted), "the reference's values", 30)
    for _ in range(20):
        sleep(2.5 + random.random())
        cluster.readings["bus/b0", "flow"], since = {"kw": 100, "kvar": 0}, now()
        needs(lambda: held("bus/b2") == 0, "the cut", 5)
        delays.append(round(cluster.record.last("bus/b2")["at"] - since, 2))
        cluster.readings["bus/b0", "flow"] = {"kw": calm_kw, "kvar": 0}
        until(lambda: held("bus/b2") == 5, 5)
    print("seconds from the change to the cut, on loopback, with a sample every 0.2 s:", sorted(delays))
    late = sum(it > 0.5 for it in delays)
    return f"{late} of 20 cuts waited for a renewal" if late >= 5 else None
