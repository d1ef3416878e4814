"""Faults that are drawn at random, under a program whose setpoints spell out the very readings that they came from."""
import contextlib
import os
import random
import signal
import subprocess
from bisect import bisect
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from itertools import groupby, pairwise
from time import sleep
from typing import TypeVar

from rig.cluster import PORT

from .bench import Bench, Case, Client, Findings, Readings, Write, needs, now
from .yard import each

S = TypeVar("S", bound="Storm")

# A `beat` counts readings from 1 to 99. In `cut` and `loose`, two digits are each witness's, and the last two the bus's own.
# One of a feeder's lamps steps at each reading of its last bus, so an answer that is one reading older takes some lamp back.
PROGRAM = """table feeder(id; controller, pool: text) at controller.
table bus(id; feeder, controller, weight: number) at controller.
table lamp(id; bus, shows: bus, phase: number) at bus.
fact mark(feeder; n: number) at feeder.
input beat(bus; n: 1..99, t: number) at bus.
input spare(bus; n: number) at bus optional.
output cut(bus; n: number) at bus.
output loose(bus; n: number) at bus.
output oldest(bus; t: number) at bus.
output local(bus; t: number) at bus.
output edition(bus; n: number) at bus.
output glow(lamp; n: number) at lamp.
output step(bus; n: number) at bus hold.
failsafe cut(B, -1) if bus(B, _, _, _).
failsafe loose(B, -1) if bus(B, _, _, _).
failsafe oldest(B, -1) if bus(B, _, _, _).
failsafe local(B, -1) if bus(B, _, _, _).
failsafe edition(B, -1) if bus(B, _, _, _).
failsafe glow(L, -1) if lamp(L, _, _, _).
in(B, P, W) if bus(B, F, _, W), feeder(F, _, P).
marked(B, M * 10 + {edition}) if bus(B, F, _, _), mark(F, M).
all(P, sum N * W, min T, max T) if beat(B, N, T), in(B, P, W).
some(P, sum N * W) if spare(B, N), in(B, P, W).
editions(F, min M + min(N, 0), max M + min(N, 0)) if beat(B, N, _), bus(B, F, _, _), marked(B, M).
cut(B, S + N / 1000) if all(P, S, _, _), in(B, P, _), beat(B, N, _).
loose(B, S + N / 1000) if some(P, S), in(B, P, _), spare(B, N).
oldest(B, T) if all(P, _, T, _), in(B, P, _).
step(B, floor(T)) if all(P, _, _, T), in(B, P, _).
local(B, T) if beat(B, _, T).
edition(B, (Low * 10000 + High) * 10000 + M + min(N, 0)) if editions(F, Low, High), bus(B, F, _, _), marked(B, M), beat(B, N, _).
glow(L, floor((T + Phase) / 6)) if lamp(L, _, B, Phase), beat(B, _, T).
"""
OUTPUTS = ("cut", "loose", "oldest", "local", "edition")
LAMPS, WITNESSES, LEASE_S = 30, 6, 2.005
# Each feeder's scope, and the poles of its buses.
GRIDS = {
    "feeders": {"a": ("a", "p1 p1 p1"), "b": ("b", "p1 p1 p2 p2 p3 p3"), "c": ("c", "p4"), "d": ("d", "p2 p3 p4 p4")},
    "areas": {"a": ("all", "p1 p1 p2 p3"), "b": ("all", "q1 q1 q2 q3"), "c": ("all", "r1 r2 r2 r3")},
    "wide": {"a": ("a", " ".join(["p1 p2 p3 p4"] * 9))},
}


def verdict(promise: str, broken: Sequence[object], cases: int) -> tuple[str, bool, object]:
    return promise, not broken and cases > 0, f"{len(broken)} of {cases} {broken[:4] or ''}"


class Storm(Bench):
    """Each fault is a method that does its harm, waits, and mends it."""
    program = PROGRAM
    outputs: Sequence[str] = OUTPUTS

    def __init__(self, poletop: str, grid: str, links: str = "standard") -> None:
        super().__init__(poletop, links, [f"{area}{n}" for area in "qr" for n in "123"] * (grid == "areas"))
        self.began, self.feeders = now(), GRIDS[grid]
        self.pole_of = {f"bus/{feeder}{n}": pole for feeder, (_, poles) in self.feeders.items() for n, pole in enumerate(poles.split())}
        self.gateways = list(self.pole_of)
        self.scope = {bus: [it for it in self.gateways if self.feeders[it[4]][0] == self.feeders[bus[4]][0]] for bus in self.gateways}
        self.witnesses = {bus: scope[::1 + (len(scope) - 1) // WITNESSES] for bus, scope in self.scope.items()}
        self.lamps = {feeder: 0 for feeder in self.feeders if f"bus/{feeder}2" in self.pole_of}  # which of its first two buses has them
        self.sent: dict[str, list[float]] = {bus: [] for bus in self.gateways}
        self.faults: list[tuple[float, float, str, str]] = []  # from, until, what, and to whom
        self.harmed: dict[str, object] = {}
        self.disks: dict[str, Callable[[], None]] = {}
        self.count = 0
        self.model()
        self.start(*self.controllers, *self.gateways)
        self.clients = {bus: Client(self, bus, [bus, *(f"lamp/{bus[4]}{n}" for n in range(LAMPS))], partial(self._measure, bus)) for bus in self.gateways}
        self.deploy(self.program.format(edition=0), "--grid cluster/grid --yes --insist")
        needs(self.is_controlled, "control")
        sleep(3)
        self.ready = now()

    def model(self) -> None:
        weights = {bus: 100 ** some.index(bus) / 10 if bus in some else 0 for bus, some in self.witnesses.items()}
        shown = {feeder: [bus for bus in self.scope[f"bus/{feeder}0"] if bus[5] > "1"][-1][4:] for feeder in self.lamps}
        self.init(feeder=["id,controller,pool", *(f"{feeder},{poles[-2:]},{pool}" for feeder, (pool, poles) in self.feeders.items())],
                  bus=["id,feeder,controller,weight", *(f"{bus[4:]},{bus[4]},{pole},{weights[bus]}" for bus, pole in self.pole_of.items())],
                  lamp=["id,bus,shows,phase", *(f"{feeder}{n},{feeder}{at},{shown[feeder]},{n / 5}" for feeder, at in self.lamps.items() for n in range(LAMPS))],
                  mark=["feeder,n", *(f"{feeder},0" for feeder in self.feeders)])

    def _measure(self, bus: str) -> Readings:
        self.sent[bus].append(now())
        n = 1 + (len(self.sent[bus]) - 1) % 99
        return {(bus, "beat"): {"n": n, "t": round(self.sent[bus][-1] - self.began, 3)}, (bus, "spare"): {"n": n}}

    def is_controlled(self) -> bool:
        return all(client.held(bus, output) not in (None, -1) for bus, client in self.clients.items() for output in self.outputs)

    @contextlib.contextmanager
    def harming(self, what: str, nodes: Sequence[str]) -> Iterator[str]:
        """Draws one of them that no other fault has."""
        mine = object()
        while self.harmed.setdefault(node := random.choice(nodes), mine) is not mine:
            sleep(0.01)
        since = now()
        yield node
        self.faults.append((since, now(), what, node))
        with open("faults.log", "a") as log:
            log.write(f"{since:.3f} {now():.3f} {what} {node}\n")
        del self.harmed[node]

    def fault(self, what: str, nodes: Sequence[str], lengths: Sequence[float] = (0, 0.3, 0.7, 1.2, 2.5, 4)) -> None:
        length = random.choice(lengths)
        with self.harming(what, nodes) as node:
            others = [it for it in self.hosts if it != node]
            if what in ("kill", "term", "wipe", "old"):
                self.kill(node, how=signal.SIGTERM if what == "term" else signal.SIGKILL)
                if what == "wipe":
                    self.wipe(node)
                elif what == "old" and node in self.disks:
                    self.disks[node]()
                elif (self.folder(node) / "data").exists():
                    self.disks[node] = self.copy_disk(node)
                sleep(length)
                self.start(node)
            elif what == "pause":
                self.send(signal.SIGSTOP, node)
                sleep(length)
                self.send(signal.SIGCONT, node)
            else:
                harms: dict[str, Callable[[], None]] = {
                    "cut": lambda: self.network.isolate([node]),
                    "mute": lambda: self.network.cut([node], others, False),
                    "deaf": lambda: self.network.cut(others, [node], False),
                    "half": lambda: self.network.cut([node], random.sample(others, len(others) // 2), random.random() < 0.5),
                    "lossy": lambda: self.network.cut([node], others, percent=50),
                    "slow": lambda: self.network.slow([node], random.choice([0.1, 0.2, 0.35, 0.7])),
                }
                harms[what]()
                sleep(length)
                self.network.heal()

    def host_fails(self) -> None:
        what = random.choice(["kill", "term", "wipe", "pause", "cut", "mute", "deaf", "half", "lossy", "slow"])
        self.fault(what, [it for it in self.controllers if what != "wipe" or it not in self.keepers])

    def host_lags(self) -> None:
        self.fault(random.choice(["half", "lossy", "slow", "slow"]), self.controllers)

    def hosts_swap(self) -> None:
        """Keeps several hosts of each site at work, of which some are far behind."""
        with self.harming("swap", ["links"]):
            self.network.slow(random.Random(int(now() / 8)).sample(self.controllers, len(self.controllers) // 2), 0.2)
            for host in self.controllers:
                self.network.cut([host], random.sample(list(self.hosts), len(self.hosts) // 4), False)
            sleep(random.uniform(0.3, 1))
            self.network.heal()

    def gateway_fails(self) -> None:
        self.fault(random.choice(["kill", "term", "wipe", "pause", "cut", "mute", "deaf", "half", "lossy", "slow"]), self.gateways)

    def stays_away(self, what: str, is_gateway: bool) -> None:
        """For as long as it takes 15 or 16 bits of milliseconds to wrap."""
        self.fault(what, self.gateways if is_gateway else self.controllers[3:], [32.9 if now() < self.ready + 20 else 65.6])
        sleep(22 if now() > self.ready + 60 else 6)

    def lamps_restart(self, how: str) -> None:
        self.fault(how, [f"bus/{feeder}{at}" for feeder, at in self.lamps.items()])
        sleep(3)

    def lamps_move(self) -> None:
        with self.harming("move", ["operator"]):
            self.lamps = {feeder: 1 - at for feeder, at in self.lamps.items()}
            self.model()
            self.run("deploy --grid cluster/grid --yes --insist")
        sleep(2)

    def save(self) -> None:
        """The id of each change says what it does, so that the history tells what each revision holds."""
        with self.harming("save", ["operator"]):
            self.count += 1
            if random.random() < 0.7:
                feeder = random.choice(list(self.feeders))
                self.run(f"put mark feeder={feeder} n={self.count} --id {feeder}-{self.count}")
            else:
                with open("program.rules", "w") as file:
                    file.write(self.program.format(edition=self.count % 10))
                self.run(f"deploy program.rules --yes --insist --id edition-{self.count}")

    def rage(self: S, lanes: Sequence[tuple[Callable[[S], None], float]]) -> None:  # noqa: PYI019  # Python 3.10 has no Self.
        """Repeats each fault, side by side with the others, with about that many seconds between."""
        end = now() + float(os.environ.get("STORM_S", "120"))

        def repeat(fault: Callable[[S], None], gap: float) -> None:
            while now() < end:
                fault(self)
                sleep(random.uniform(0.7, 1.3) * gap)

        each({str(n): partial(repeat, *lane) for n, lane in enumerate(lanes)})

    def computed(self, output: str) -> list[tuple[str, Write]]:
        return [(bus, it) for bus, client in self.clients.items() for it in list(client.of(bus, output)) if it.source == "rule"]

    def spelled(self, bus: str, write: Write) -> list[tuple[str, float | None]]:
        """When each reading behind this value was taken, the bus's own first. It is None for one that was missing."""
        digits, found = round(write.value * 1000), []
        for who in [bus, *self.witnesses[bus]]:
            digits, n = divmod(digits, 100)
            last = bisect(self.sent[who], write.at) - 1
            found.append((who, self.sent[who][max(0, last - (last - n + 1) % 99)] if n else None))
        return found

    def near(self, at: float, seconds: float = 3) -> list[str]:
        lags = [self.network.lags, *(client.lags for client in self.clients.values())]
        lag = round(max((lag for each in lags for noted, lag in each if at - 2 < noted < at + 1), default=0), 3)
        faults = [f"{what} {node} {at - since:.2f} s ago, for {end - since:.1f}" for since, end, what, node in self.faults if since < at < end + seconds]
        return [f"THE RIG WAS {lag} s LATE"] * (lag > 0.1) + faults

    def series(self) -> dict[tuple[str, str], list[Write]]:
        """Every write to each output, by whichever gateway."""
        found: dict[tuple[str, str], list[Write]] = {}
        for client in self.clients.values():
            for key, writes in list(client.writes.items()):
                found.setdefault(key, []).extend(writes)
        return {key: sorted(writes, key=lambda it: it.at) for key, writes in found.items()}

    def is_safe(self) -> Findings:
        for output in ("cut", "loose"):
            cuts = [(bus, it, self.spelled(bus, it)) for bus, it in self.computed(output)]
            yield verdict(f"`{output}` is on one cut", [(bus, it) for bus, it, cut in cuts if len(set(cut)) != len(dict(cut)) or (output == "cut" and None in dict(cut).values())], len(cuts))
            yield verdict(f"`{output}` is leased for 2 s from its oldest reading",
                          [(bus, it) for bus, it, cut in cuts if any(taken and (it.expires or 0) > taken + LEASE_S for _, taken in cut)], len(cuts))
        stamps = self.computed("oldest") + self.computed("local")
        yield verdict("so is each stamp", [(bus, it) for bus, it in stamps if (it.expires or 0) > self.began + it.value + LEASE_S], len(stamps))
        records = [(it["revision"], *it["statement"].split('"')[1].partition("-")[::2]) for it in self.ask("history --last 5000 --timeout 30s")["records"] if it["statement"]]

        def edition(bus: str, revision: int) -> int:
            last = {what: n for saved, what, n in records if saved <= revision}
            return (int(last.get(bus[4], 0)) * 10 + int(last.get("edition", 0)) % 10) * 100010001

        editions = self.computed("edition")
        yield verdict("a value is wholly of the revision that it names", [(bus, it) for bus, it in editions if it.value != edition(bus, it.revision)], len(editions))
        yield verdict("the last save is in force", [bus for bus, client in self.clients.items() if client.held(bus, "edition") != edition(bus, records[-1][0])], len(self.clients))
        series = self.series()
        pairs = [(key, a, b) for key, writes in series.items() for a, b in pairwise(it for it in writes if it.version)]
        yield verdict("versions and revisions rise", [(key, a, b) for key, a, b in pairs if b.revision < a.revision or b.version < a.version + (b.source != "lapse" and b.is_new)], len(pairs))
        yield verdict("nothing is actuated twice", [(key, a, b) for key, a, b in pairs if b.is_new and a.source == b.source == "rule" and a.value == b.value
                                                    and (key[1] == "step" or a.version // 10**10 == b.version // 10**10)], len(pairs))
        steps, returns = 0, []
        for key, writes in series.items():
            if key[1] in ("glow", "step", "oldest", "local"):
                runs = [next(same) for _, same in groupby((it for it in writes if it.source == "rule"), key=lambda it: it.value)]
                steps += len(runs)
                returns += [(key, round(it.at, 3), [(r.value, r.version, r.revision) for r in runs[max(0, n - 2):n + 1]], self.near(it.at)) for n, it in enumerate(runs)
                            if n and it.value < runs[n - 1].value and it.value in (r.value for r in runs[max(0, n - 30):n])]
        yield verdict("no output returns to a value on older readings", returns, steps)
        yield verdict("no process ends unasked", [name for name, process in self.processes.items() if process.poll() is not None], len(self.processes))

    def is_undisturbed(self) -> Findings:
        lapses = {(round(it.at), *self.near(it.at)) for writes in self.series().values() for it in writes if it.source != "rule" and it.at > self.ready}
        yield verdict("no fault costs a fail-safe", sorted(lapses), len(self.faults))
        slow, waits = set(), []
        for bus, client in self.clients.items():
            for a, b in pairwise(it for it in client.of(bus, "oldest") if it.source == "rule" and it.at > self.ready):
                waits.append(b.at - self.began - a.value - 0.2)
                slow |= {(round(b.at), *self.near(b.at))} if waits[-1] > 1 else set()
        waits.sort()
        yield "for information, a stamp's wait", True, f"median {waits[len(waits) // 2]:.2f} s, p99 {waits[len(waits) * 99 // 100]:.2f}, worst {waits[-1]:.2f} {sorted(slow)[:3]}"

    def lacks_only_the_harmed(self) -> Findings:
        def is_excused(who: str, at: float) -> bool:
            return any(node == who and since < at < end + 4 for since, end, _, node in self.faults)

        values = [(bus, it) for bus, it in self.computed("loose") if it.at > self.ready]
        lacking = {(round(it.at), who, *self.near(it.at)) for bus, it in values for who, taken in self.spelled(bus, it) if not taken and not is_excused(who, it.at)}
        yield verdict("no value lacks a sound gateway", sorted(lacking), len(values))


def storm(poletop: str, grid: str, kind: str) -> Findings:
    bench = Storm(poletop, grid)
    bench.rage(KINDS[kind])
    needs(lambda: bench.run("facts").returncode == 0, "a leader")
    sleep(5)
    healed, is_controlled = now(), bench.is_controlled()
    sleep(3)
    late = [(key, it) for key, writes in bench.series().items() for it in writes if it.source != "rule" and (it.at > healed or it is writes[-1])]
    yield "control is back 5 s after the last fault", is_controlled and not late, f"{late[:3] or ''} after {dict(Counter(what for _, _, what, _ in bench.faults))}"
    if kind in ("hosts", "saves"):
        yield from bench.is_undisturbed()
    if kind in ("hosts", "saves", "gateways"):
        yield from bench.lacks_only_the_harmed()
    yield from bench.is_safe()  # This is last, since it keeps the equipment's threads waiting.


def ceiling(poletop: str, grid: str) -> Findings:
    """Counts the packets that the nodes send in each trouble, and after it."""
    bench = Storm(poletop, grid)

    def rate(seconds: float) -> int:
        rule = f"add table ip count; delete table ip count; table ip count {{ chain sent {{ type filter hook output priority 0; udp dport {PORT} counter; }}; }}"
        subprocess.run(["nft", rule], check=True)
        sleep(seconds)
        return round(int(subprocess.check_output(["nft", "list table ip count"], text=True).split("packets")[1].split()[0]) / seconds)

    usual, network, nodes = rate(5), bench.network, list(bench.hosts)
    troubles: dict[str, Callable[[], None]] = {
        "100 ms more": partial(network.slow, nodes, 0.05), "300 ms more": partial(network.slow, nodes, 0.15), "700 ms more": partial(network.slow, nodes, 0.35),
        "3 s more": partial(network.slow, nodes, 1.5), "half is lost": partial(network.cut, nodes, nodes, False, 50),
        "gateways are deaf": partial(network.cut, bench.controllers, bench.gateways, False), "gateways are mute": partial(network.cut, bench.gateways, bench.controllers, False),
        "hosts are apart": partial(network.cut, bench.controllers, bench.controllers), "narrow links": partial(network.queue, bench.controllers, 6)}
    for what, begin in troubles.items():
        begin()
        during = [rate(3), rate(3), rate(3)]
        network.heal()
        sleep(5)
        is_controlled, after = bench.is_controlled(), rate(3)
        yield f"5 s after {what}, control and traffic are back", is_controlled and after < usual * 1.5, f"for information, {usual} packets a second, then {during}, then {after}"
    yield "for information, in the next 20 s", True, [rate(4) for _ in range(5)]
    yield from bench.is_safe()


def no_host(poletop: str) -> Findings:
    """A gateway that no host answers fails safe, even where a rule reads nothing of another's."""
    bench = Storm(poletop, "feeders")
    for what, ends in (("deaf", (bench.controllers, bench.gateways)), ("mute", (bench.gateways, bench.controllers))):
        bench.network.cut(*ends, False)
        since = now()
        sleep(8)
        last = max(it.expires or 0 for output in OUTPUTS for _, it in bench.computed(output)) - since
        yield f"a {what} gateway fails safe", last < (2.3 if what == "deaf" else 5), f"for information, its last lease ended after {last:.2f} s"
        bench.network.heal()
        needs(bench.is_controlled, "control")
        sleep(3)


KINDS: dict[str, list[tuple[Callable[[Storm], None], float]]] = {
    "hosts": [(Storm.host_fails, 3)],
    "saves": [(Storm.save, 0.7)],
    "gateways": [(Storm.gateway_fails, 2)],
    "long": [(partial(Storm.stays_away, what=what, is_gateway=is_gateway), 0) for what in ("pause", "mute", "deaf") for is_gateway in (False, True)],
    "swaps": [(Storm.hosts_swap, 0), (Storm.save, 5)],
    "moves": [(Storm.lamps_move, 0.5), (Storm.save, 1), (Storm.hosts_swap, 0)],
    "wild": [(Storm.host_fails, 0.5), (Storm.host_fails, 2), (Storm.host_lags, 1), (Storm.gateway_fails, 4), (Storm.save, 1.5), (Storm.lamps_move, 12)],
}
KINDS |= {f"lamps_{how}": [*[(partial(Storm.lamps_restart, how=how), 1)] * 2, (Storm.save, 2), (Storm.hosts_swap, 0)] for how in ("kill", "wipe", "old")}
CASES: dict[str, Case] = {f"storm_{grid}_{kind}": partial(storm, grid=grid, kind=kind) for grid in GRIDS for kind in KINDS}
CASES |= {f"storm_{grid}_ceiling": partial(ceiling, grid=grid) for grid in GRIDS} | {"storm_no_host": no_host}
