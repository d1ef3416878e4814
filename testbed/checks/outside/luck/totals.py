"""Totals of optional readings, amid faults that overlap. Each bus adds a bit of its own, so a total names those that it lacks."""
import random
from collections.abc import Callable
from functools import partial
from itertools import pairwise
from math import inf
from time import sleep

from .bench import Case, Findings, Readings, Write, needs, now, write
from .storm import GRIDS, Storm, verdict

PROGRAM = """table feeder(id; controller, pool: text) at controller.
table bus(id; feeder, controller) at controller.
fact mark(feeder; n: number) at feeder.
input bit(bus; n: number, noise: number) at bus optional.
output total(bus; n: number) at bus.
output stir(bus; n: number) at bus.
failsafe total(B, -1) if bus(B, _, _).
failsafe stir(B, -1) if bus(B, _, _).
in(B, P, M) if bus(B, F, _), feeder(F, _, P), mark(F, M).
all(P, sum N, sum Noise) if bit(B, N, Noise), in(B, P, _).
total(B, N) if in(B, P, _), all(P, N, _).
stir(B, Noise + M + {edition}) if in(B, P, M), all(P, _, Noise).
"""
RESTARTS = ("kill", "term", "wipe", "old")


class Totals(Storm):
    program, outputs = PROGRAM, ("total", "stir")

    def __init__(self, poletop: str, grid: str, links: str) -> None:
        self.is_busy = False
        super().__init__(poletop, grid, links)

    def _measure(self, bus: str) -> Readings:
        return {(bus, "bit"): {"n": 1 << self.scope[bus].index(bus), "noise": random.randrange(10000) * self.is_busy}}

    def weather_turns(self) -> None:
        self.is_busy = not self.is_busy

    def hosts_restart(self) -> None:
        """Under a hub all restart, since an area that alone has no host is rightly done without."""
        with self.harming("restart", ["hosts"]):
            hosts = random.sample(self.controllers, len(self.controllers) if "q1" in self.controllers else random.randint(3, 7))
            self.kill(*hosts)
            sleep(random.choice([0, 0.5, 1.5, 3]))
            for host in hosts:
                self.start(host)
                sleep(random.uniform(0, 0.05))

    def grid_splits(self) -> None:
        """Every gateway still reaches every controller."""
        with self.harming("split", ["links"]):
            side = random.sample(self.controllers, random.randint(1, len(self.controllers) // 2))
            self.network.cut(side, [it for it in self.controllers if it not in side], random.random() < 0.7)
            sleep(random.choice([1, 2, 4]))
            self.network.heal()

    def one_link_dies(self) -> None:
        """Each gateway loses its link to one controller."""
        with self.harming("links", ["links"]):
            hosts = {bus: random.choice(self.controllers) for bus in self.gateways}
            for host in set(hosts.values()):
                self.network.cut([bus for bus in hosts if hosts[bus] == host], [host], random.random() < 0.5)
            sleep(random.choice([2, 4, 6]))
            self.network.heal()

    def tree_changes(self) -> None:
        with self.harming("reshape", ["operator"]):
            with open("cluster/grid/controller.csv") as file:
                head, *rows = (line.strip().split(",") for line in file)
            for row in rows:
                row[head.index("gateway_link")] = random.choice(["local", "standard"])
            write("cluster/grid/controller.csv", *(",".join(row) for row in [head, *rows]))
            self.run("deploy --grid cluster/grid --yes --insist")

    def is_harmed(self, bus: str, at: float) -> bool:
        """A gateway that restarts waits for 2 s, and then for its permit."""
        return any(node == bus and since < at < end + (5 if what in RESTARTS else 2) for since, end, what, node in self.faults)

    def spells(self) -> list[tuple[str, Write, float]]:
        """Each total that was written, and for how long it stood."""
        last = Write(now(), 0, "", 0, 0, None, inf, False)
        return [(bus, a, b.at - a.at) for bus, client in self.clients.items() for a, b in pairwise([*client.of(bus, "total"), last]) if a.at > self.ready]


def totals(poletop: str, grid: str, kind: str) -> Findings:
    bench = Totals(poletop, grid, "harsh" if "harsh" in kind else "standard")
    bench.rage([(Totals.weather_turns, 12), *KINDS[kind]])
    needs(lambda: bench.run("facts").returncode == 0, "a leader")
    sleep(5)
    spells = bench.spells()
    yield verdict("every total is whole 5 s after the last fault", [bus for bus, client in bench.clients.items() if client.held(bus, "total") != (1 << len(bench.scope[bus])) - 1], len(bench.clients))
    short, lapses = {}, {}
    for bus, it, stood in spells:
        if it.source != "rule":
            if not bench.is_harmed(bus, it.at):
                lapses[round(it.at)] = (round(it.at, 2), bus, f"for {stood:.2f} s", *bench.near(it.at))
        elif lacked := [who for n, who in enumerate(bench.scope[bus]) if not int(it.value) >> n & 1 and not bench.is_harmed(who, it.at)]:
            short[round(it.at)] = (round(it.at, 2), bus, f"lacked {len(lacked)}, such as {lacked[0]}, for {stood:.2f} s", *bench.near(it.at))
    yield verdict("no total lacks a sound gateway", sorted(short.values()), len(bench.faults) or 1)
    if kind in SINGLE:
        yield verdict("no sound gateway fails safe", sorted(lapses.values()), len(bench.faults))
    else:
        yield "for information, the seconds in which a sound gateway failed safe", True, f"{len(lapses)} {sorted(lapses.values())[:3] or ''}"
    yield verdict("no process ends unasked", [name for name, process in bench.processes.items() if process.poll() is not None], len(bench.processes))


Lanes = list[tuple[Callable[[Totals], None], float]]
# At most one node or link of any gateway's is harmed at a time.
SINGLE: dict[str, Lanes] = {
    "saves_hosts": [(Storm.host_fails, 2.5), (Storm.save, 2)],
    "saves_gateways": [(Storm.gateway_fails, 1), (Storm.save, 2)],
    "dark": [(Storm.gateway_fails, 0.5)] * 3,
    "links": [(Totals.one_link_dies, 2)],
    "trees": [(Totals.tree_changes, 4)],
}
KINDS: dict[str, Lanes] = SINGLE | {
    "both": [(Storm.host_fails, 2), (Storm.gateway_fails, 1)],
    "pairs": [(Storm.host_fails, 1)] * 2,
    "restarts": [(Totals.hosts_restart, 5)],
    "splits": [(Totals.grid_splits, 3)],
    "harsh_still": [],
    "harsh_faults": [(Storm.host_fails, 4), (Storm.gateway_fails, 4), (Storm.save, 8)],
}
CASES: dict[str, Case] = {f"totals_{grid}_{kind}": partial(totals, grid=grid, kind=kind) for grid in GRIDS for kind in KINDS if (grid, kind) != ("areas", "splits")}
