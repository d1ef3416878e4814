"""A calm grid, in which one node fails just before a voltage steps. Every reading is optional, so nothing excuses a neighbour's fail-safe."""
import os
import random
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from math import inf
from time import sleep

from .bench import Case, Findings, Readings, now, until
from .storm import GRIDS, Storm, verdict
from .yard import each

PROGRAM = """table feeder(id; controller, pool: text) at controller.
table bus(id; feeder, controller) at controller.
input voltage(bus; pu: number) at bus optional.
output limit(bus; kw: number) at bus take min.
output heard(bus; n: number) at bus.
failsafe limit(B, -1) if bus(B, _, _).
failsafe heard(B, -1) if bus(B, _, _).
in(B, P) if bus(B, F, _), feeder(F, _, P).
peak(P, max V, count) if voltage(B, V), in(B, P).
limit(B, 10) if bus(B, _, _).
limit(B, 2) if in(B, P), peak(P, V, _), V > 1.05.
heard(B, N) if in(B, P), peak(P, _, N).
"""
FAULTS = ("kill", "wipe", "pause", "cut", "mute", "deaf", "half", "lossy", "slow")


class Calm(Storm):
    program, outputs = PROGRAM, ("limit", "heard")

    def __init__(self, poletop: str, grid: str) -> None:
        self.high: set[str] = set()
        self.rose: dict[str, float] = {}
        super().__init__(poletop, grid)

    def _measure(self, bus: str) -> Readings:
        if is_high := bus in self.high:
            self.rose.setdefault(bus, now())
        return {(bus, "voltage"): {"pu": 1.08 if is_high else 1}}

    def step(self, after: float) -> list[float]:
        """Gives how long each scope took to cut its last bus."""
        sleep(after)
        self.rose, self.high = {}, {random.choice(scope) for scope in set(map(tuple, self.scope.values()))}
        until(lambda: all(client.held(bus, "limit") == 2 for bus, client in self.clients.items()), 3)
        self.high = set()
        return [max(next((it.at for it in self.clients[bus].of(bus, "limit") if it.at > rose and it.value == 2), inf) for bus in self.scope[sensor]) - rose
                for sensor, rose in list(self.rose.items())]

    def failsafes(self) -> list[tuple[object, ...]]:
        """Those of gateways that were not harmed themselves."""
        return sorted({(round(it.at), *self.near(it.at)) for bus, client in self.clients.items() for it in client.of(bus, "limit")
                       if it.at > self.ready and it.source != "rule" and not any(f" {bus} " in fault for fault in self.near(it.at, 4))})


def hosts_fail(poletop: str, grid: str) -> Findings:
    bench, took = Calm(poletop, grid), defaultdict[str, list[float]](list)
    slow = []
    while now() < bench.ready + float(os.environ.get("STORM_S", "120")):
        what, after = random.choice([*FAULTS, "nothing"]), random.choice([0.03, 0.1, 0.3, 0.8])

        def fail(what: str = what) -> list[float]:
            if what != "nothing":
                bench.fault(what, bench.controllers[3:] * 2 + bench.controllers[:3], [2])
            return []

        jobs: dict[str, Callable[[], list[float]]] = {"fault": fail, "step": partial(bench.step, after)}
        times = each(jobs)["step"]
        took[what] += times
        slow += [f"{max(times):.2f} s, {after} s into {bench.faults[-1]}"] if max(times) > 1 else []
        sleep(2)
    yield verdict("news gets through in a second", slow, sum(map(len, took.values())))
    yield "for information, its median and worst in ms", True, {what: f"{1000 * sorted(times)[len(times) // 2]:.0f}, {1000 * max(times):.0f}" for what, times in sorted(took.items())}
    yield verdict("one host's failure costs no fail-safe", bench.failsafes(), len(bench.faults))
    lacking = {(round(it.at), *bench.near(it.at)) for bus, it in bench.computed("heard") if it.at > bench.ready and it.value < len(bench.scope[bus])}
    yield verdict("and no reading", sorted(lacking), len(bench.faults))


def gateways_fail(poletop: str, grid: str) -> Findings:
    bench = Calm(poletop, grid)
    bench.rage([(Storm.gateway_fails, 1.5)])
    yield verdict("a gateway's failure costs its neighbours no fail-safe", bench.failsafes(), len(bench.faults))
    lacking = {(round(it.at), it.value, *bench.near(it.at)) for bus, it in bench.computed("heard")
               if it.at > bench.ready and it.value < sum(not any(f" {other} " in fault for fault in bench.near(it.at)) for other in bench.scope[bus])}
    yield verdict("and no reading but its own", sorted(lacking), len(bench.faults))


CASES: dict[str, Case] = {f"news_{grid}_{name}": partial(case, grid=grid) for grid in GRIDS for name, case in (("hosts", hosts_fail), ("gateways", gateways_fail))}
