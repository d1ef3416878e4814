"""An override holds through whatever befalls its devices, and only its lift ends it."""
import json
import os
import random
import signal
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from itertools import pairwise
from math import inf
from time import sleep

from .bench import Bench, Case, Client, Findings, Readings, Write, needs, now, until, write
from .sunspec import Inverter
from .yard import TABLES, Yard, each, traces

PROGRAM = """table feeder(id; controller) at controller.
table bus(id; feeder, controller) at controller.
table inverter(id; bus) at bus.
input voltage(bus; pu: number) at bus optional.
output limit(inverter; kw: number) at inverter.
output tap(inverter; n: number) at inverter hold.
failsafe limit(I, {failsafe}) if inverter(I, _).
peak(F, max V) if voltage(B, V), bus(B, F, _).
limit(I, {most} * V) if inverter(I, B), bus(B, F, _), peak(F, V).
tap(I, 1) if inverter(I, _).
"""
INVERTERS = [f"i{n}" for n in range(14)]
KEEPERS = ("q1", "s1", "s2")  # `init` spreads them over the areas.


@dataclass
class Order:
    least: float
    most: float
    on: str
    covered: set[str] = field(default_factory=set)
    owed_from: dict[str, float] = field(default_factory=dict)  # when each inverter confirmed it, or was seen to obey
    lifted: float = inf


class Overridden(Bench):
    def __init__(self, poletop: str, seed: int = 0) -> None:
        super().__init__(poletop, "standard", ["q1", "q2", "q3"])
        self.kinds["q1"] = "substation"
        self.dice, self.most, self.count = random.Random(seed), 9, 0
        self.buses = {"b0": ("f", "p1"), "b1": ("f", "p2"), "b2": ("g", "p2"), "b3": ("g", "p3"), "b4": ("h", "q2"), "b5": ("h", "q3")}
        self.inverters = {it: f"b{n % 6}" for n, it in enumerate(INVERTERS[:10])}
        self.orders: dict[str, Order] = {}
        self.gateways = [f"bus/{bus}" for bus in self.buses]
        self.model()
        self.start(*self.controllers, *self.gateways)
        self.clients = {it: Client(self, it, [it, *(f"inverter/{n}" for n in INVERTERS)], partial(self._measure, it)) for it in self.gateways}
        self.deploy(PROGRAM.format(most=9, failsafe=4))
        needs(lambda: not self.wrong(), "control")
        self.disks = {node: self.copy_disk(node) for node in self.processes}
        self.back_up()

    def _measure(self, bus: str) -> Readings:
        return {(bus, "voltage"): {"pu": 1}}

    def model(self) -> None:
        self.init(feeder=["id,controller", "f,p1", "g,p2", "h,q1"], bus=["id,feeder,controller", *(f"{bus},{feeder},{pole}" for bus, (feeder, pole) in self.buses.items())],
                  inverter=["id,bus", *(f"{it},{bus}" for it, bus in self.inverters.items())])

    def limits(self) -> dict[str, float | None]:
        return {it: self.clients[f"bus/{bus}"].held(f"inverter/{it}", "limit") for it, bus in self.inverters.items()}

    def soon(self, limit: float, *inverters: str, seconds: float = 3) -> bool:
        return until(lambda: all(self.limits()[it] == limit for it in inverters or self.inverters), seconds)

    def stays(self, limit: float, *inverters: str) -> bool:
        return not until(lambda: any(self.limits()[it] != limit for it in inverters or self.inverters), 4)

    def standing(self) -> dict[str, Order]:
        return {name: order for name, order in self.orders.items() if order.lifted == inf}

    def cover(self) -> None:
        for order in self.standing().values():
            order.covered |= {it for it, bus in self.inverters.items() if order.on in ("", f"inverter/{it}", f"bus/{bus}", f"feeder/{self.buses[bus][0]}")}

    def wrong(self) -> list[str]:
        def wanted(inverter: str) -> float:
            its = [order for order in self.standing().values() if inverter in order.covered]
            return min([max([self.most, *(order.least for order in its)]), *(order.most for order in its)])

        return [f"{it} has {limit} for {wanted(it)}" for it, limit in self.limits().items() if limit != wanted(it)]

    def override(self) -> None:
        dice, name = self.dice, f"wo-{len(self.orders)}"
        on = dice.choice(["", f"inverter/i{dice.randrange(8)}", f"bus/b{dice.randrange(6)}", *[f"feeder/{dice.choice('fgh')}"] * 2])
        order = Order(dice.randint(10, 15), inf, on) if dice.random() < 0.2 else Order(-inf, dice.randint(0, 6) / 2, on)
        bound = f"--at-least {order.least}" if order.most == inf else f"--at-most {order.most}"
        answer = json.loads(self.save(f"override {name} limit {bound} {on and '--on ' + on} --reason work --json"))
        self.orders[name] = order
        self.cover()
        if "confirmations" in answer:
            order.owed_from = {it: now() for it in order.covered if not {it, f"inverter/{it}"} & set(answer["confirmations"]["unconfirmed"])}

    def lift(self) -> None:
        names = [name for name, order in self.standing().items() if order.covered]  # No gateway would hear of another's lift.
        for name in self.dice.sample(names, (len(names) + 1) // 2):
            self.orders[name].lifted = now()
            self.save(f"lift {name}")

    def save(self, line: str) -> str:
        return self.must(f"{line} --timeout 30s")

    def new_program(self) -> None:
        self.most = self.dice.randint(7, 9)
        self.deploy(PROGRAM.format(most=self.most, failsafe=self.dice.randint(4, 6)), "--yes")

    def new_grid(self) -> None:
        dice, bus = self.dice, f"b{self.dice.randrange(6)}"
        self.inverters = self.inverters | {it: f"b{dice.randrange(6)}" for it in dice.sample(INVERTERS[6:], 2)}
        self.buses = self.buses | {bus: (dice.choice("fgh"), dice.choice([self.buses[bus][1], "p1", "q2"]))}
        self.model()
        self.save("deploy --grid cluster/grid --yes")
        self.cover()

    def back_up(self) -> None:
        self.save("backup night.backup")
        self.backed_up = self.most, self.buses, self.inverters

    def lose_the_keepers(self) -> None:
        """Only overrides and lifts are newer than the backup."""
        self.back_up()
        self.lift()
        self.override()
        if not (newest := [*self.orders.values()][-1]).covered:
            newest.lifted = now()  # No gateway has it, so it goes with the keepers.
        needs(lambda: not self.wrong(), "the overrides")
        sleep(2)
        self.kill(*KEEPERS)
        self.wipe(*KEEPERS)
        self.start(*KEEPERS)
        self.save("restore night.backup --yes")
        self.disks |= {keeper: partial(self.wipe, keeper) for keeper in KEEPERS}
        sleep(5)

    def restore(self) -> None:
        self.save("restore night.backup --yes")
        self.most, self.buses, self.inverters = self.backed_up
        self.cover()

    def harm(self) -> tuple[str, Callable[[], None]]:
        """Gives what it did, and what ends that."""
        dice, poles = self.dice, [it for it in self.controllers if it not in KEEPERS]
        nodes = dice.choice([dice.sample(self.gateways, 2), self.gateways, [*self.gateways, *poles], dice.sample(poles, 4), [dice.choice(KEEPERS), *dice.sample(self.gateways, 3)]])
        how = dice.choice(["kill", "term", "wipe", "old", "pause", "cut"])
        if how == "pause":
            self.send(signal.SIGSTOP, *nodes)
            return f"{how} {nodes}", partial(self.send, signal.SIGCONT, *nodes)
        if how == "cut":
            self.network.isolate(nodes)
            return f"{how} {nodes}", self.network.heal
        self.kill(*nodes, how=signal.SIGTERM if how == "term" else signal.SIGKILL)
        for node in nodes:
            if how == "wipe":
                self.wipe(node)
            elif how == "old":
                self.disks[node]()
            else:
                self.disks[node] = self.copy_disk(node)
        return f"{how} {nodes}", partial(self.start, *nodes)

    def writes_to(self, inverter: str) -> list[Write]:
        return sorted((it for client in self.clients.values() for it in client.of(f"inverter/{inverter}", "limit")), key=lambda it: it.at)


def at_random(poletop: str, loses_keepers: bool) -> Findings:
    seed = int(os.environ.get("SEED", random.randrange(10**6)))
    bench, end, counts = Overridden(poletop, seed), now() + 160, Counter[str]()
    while now() < end:
        if loses_keepers and bench.dice.random() < 0.25:
            steps, (harm, mend) = [bench.lose_the_keepers], ("nothing", bench.network.heal)
        else:
            steps = bench.dice.choices([bench.override, bench.override, bench.lift, bench.new_program, bench.new_grid, bench.new_grid, bench.restore, bench.back_up], k=2)
            harm, mend = bench.harm()
        what = f"seed {seed}, at {now():.3f}: {[step.__name__ for step in steps]} amid {harm}"
        with open("faults.log", "a") as log:
            log.write(what + "\n")
        for step in steps:
            step()
        counts.update(step.__name__ for step in steps)
        mend()
        sleep(2.5)
        if not until(lambda: not bench.wrong(), 6):
            yield what, False, f"{bench.wrong()}; mended 20 s later: {until(lambda: not bench.wrong(), 20)} {bench.run('status').stdout}"
            break
        if not until(lambda: {it["name"] for it in bench.ask("overrides")["overrides"]} == set(bench.standing()), 10):
            yield what, False, f"{set(bench.standing())} stand, but: {bench.run('overrides').stdout}"
            break
        for order in bench.standing().values():
            order.owed_from = dict.fromkeys(order.covered & set(bench.inverters), now()) | order.owed_from
        needs(lambda: bench.run("status").stdout.count("is following") == 2, "the keepers")
    owed = [(name, inverter, it, max(it.value, it.failsafe or 0) > order.most) for name, order in bench.orders.items() for inverter, since in order.owed_from.items()
            for it in bench.writes_to(inverter) if since < it.at < order.lifted]
    beyond = [case for case in owed if case[3] and case[2].version]
    yield f"seed {seed}: no numbered write is beyond an override", not beyond, f"{len(beyond)} of {len(owed)} {beyond[:3]}; {sum(case[3] for case in owed) - len(beyond)} with no version; {dict(counts)}"
    yield "versions rise", all(a <= b for it in INVERTERS for a, b in pairwise(write.version for write in bench.writes_to(it) if write.version)), ""


def rules(poletop: str) -> Findings:
    """Who may do what, and what is refused."""
    bench = Overridden(poletop)
    soon, stays = bench.soon, bench.stays

    def refuses(line: str, role: str = "operate") -> tuple[str, bool, object]:
        done = bench.run(line, role)
        return f"{role} is refused `{line[:80]}`", done.returncode in (1, 2), (done.stdout + done.stderr)[:200]

    for words in ("tap --at-most 0", "limt --at-most 0", "peak --at-most 0", "limit --at-most 0 --on feeder/x", "limit --at-most 0 --on feeder/f inverter/i99", "limit --at-most nan",
                  "limit --at-most 1,5", "limit --at-most 1e99", "limit --at-most 0 --for 0s", "limit --at-most 0 --on ''", "limit"):
        yield refuses(f"override bad {words} --reason no")
    for line in ("stop", "override a limit --at-most 0 --reason no"):
        yield refuses(line, "view")
    yield refuses("lift nothing")
    yield "none of that has any effect", stays(9), bench.limits()
    bench.must("override theirs limit --at-most 1 --on inverter/i0 --reason '<b>a crew</b>'")
    bench.run("override mine limit --at-most 2 --on inverter/i1 --reason work --id mine", "operate")
    for line, role in (("lift theirs", "operate"), ("lift theirs --force", "operate"), ("lift mine", "administer"), ("lift mine", "view"),
                       ("override theirs limit --at-most 8 --on inverter/i0 --reason no", "operate")):
        yield refuses(line, role)
    bench.run("override up limit --at-least 12 --on bus/b0 --reason need", "operate")
    yield "--at-least yields to --at-most", soon(12, "i6") and stays(1, "i0"), bench.limits()
    for line in ("why i0", "watch limit --once", "history", "status"):
        done = bench.run(line)
        yield f"`{line}` knows of it", not done.returncode and ("theirs" in done.stdout or "overrid" in done.stdout), done.stdout[:300]
    for line in ("lift up", "lift mine --id lift", "override mine limit --at-most 2 --on inverter/i1 --reason work --id mine"):
        bench.run(line, "operate")
    yield "a request that is repeated after its lift does nothing", soon(9, "i1") and stays(9, "i1"), bench.limits()
    for line in ("override mine limit --at-most 3 --on inverter/i1 --reason again", "lift mine --id lift"):
        bench.run(line, "operate")
    yield "nor does an old lift, to a new override of that name", stays(3, "i1"), bench.limits()
    bench.run("override stop limit --at-most 8 --on inverter/i2 --reason unrelated", "operate")
    bench.run("stop --reason first", "operate")
    yield "a stop stops all, whatever else has that name", soon(0, seconds=1), bench.limits()
    second = bench.run("stop --reason second")
    bench.run("lift stop", "operate")
    yield "one operator's lift leaves another's stop", second.returncode in (0, 4) and stays(0), second.stdout + second.stderr
    bench.run("lift stop")
    bench.must("lift theirs")
    began = now()
    bench.must("override brief limit --at-most 2 --on inverter/i3 --for 15s --reason work")
    for keeper in KEEPERS:
        bench.kill(keeper)
        bench.start(keeper)
        sleep(3)
    yield "--for is timed through changes of leader", soon(9, "i3", seconds=15) and 15 < now() - began < 20, f"{now() - began:.1f} s"
    for alive in KEEPERS:
        dead = [it for it in KEEPERS if it != alive]
        bench.kill(*dead)
        if alive == "s3":
            bench.kill(alive)
            bench.start(alive)
        sleep(3 * (alive != "s1"))
        began = now()
        bench.spawn("stop", "stop --reason alone")
        yield f"{alive} alone passes a stop on", soon(0, seconds=20) and now() - began < 2, f"after {now() - began:.1f} s"
        yield "and does not call it saved", bench.processes.pop("stop").wait() == 3, ""
        bench.kill(alive)
        bench.start(*KEEPERS)
        needs(lambda: bench.run("facts").returncode == 0, "a leader")
        yield "it outlasts the keepers' return, and is in their history", stays(0) and "alone" in bench.must("history --last 1"), bench.must("overrides")
        yield "and can be lifted", bench.run("lift stop").returncode == 0 and soon(9, "i0", "i4"), bench.limits()
    bench.must("revoke --operator operate")
    yield "an override outlasts its owner's revocation", stays(3, "i1"), bench.limits()
    yield refuses("stop")
    yield "an administrator lifts it by saying so", bench.run("lift mine --force").returncode == 0 and soon(9), bench.limits()


def corners(poletop: str) -> Findings:
    bench = Overridden(poletop)
    soon, stays = bench.soon, bench.stays
    write("slow.rules", PROGRAM.format(most=9, failsafe=4), "n(0).", "n(X + 1) if n(X), X < 440.", "m(count) if n(X), n(Y), n(Z), X * Y + Z != 7.")
    bench.spawn("slow", "deploy slow.rules --yes --timeout 60s")
    sleep(5.5)
    began = now()
    bench.spawn("stop", "stop")
    yield "a stop waits behind no deploy", soon(0, seconds=1) and bench.processes["slow"].poll() is None, f"{now() - began:.1f} s"
    bench.processes.pop("stop").wait()
    bench.save("lift stop")
    bench.processes.pop("slow").wait()
    bench.save("override crew limit --at-most 1 --on feeder/g --reason work")
    bench.save("grid put inverter id=i10 bus=b2")
    bench.save("grid put bus id=b5 feeder=g")
    bench.save("grid put inverter id=i3 bus=b0")
    bench.inverters |= {"i10": "b2", "i3": "b0"}
    yield "it follows patches", soon(1, "i10", "i5", "i3") and all(it.value <= 1 for it in bench.writes_to("i10")), bench.limits()
    bench.save("override past limit --at-most 2 --on inverter/i1 --reason work")
    sleep(2)
    nodes = ["bus/b1", "p2"]
    disks = [bench.copy_disk(node) for node in nodes]
    bench.save("lift past")
    for line in ("override n{} limit --at-most 8 --reason work", "lift n{}"):
        each({str(n): partial(bench.save, line.format(n)) for n in range(50)})
    bench.kill(*nodes)
    for put_back in disks:
        put_back()
    bench.start(*nodes)
    sleep(3)
    yield "old disks bring back none that was lifted, fifty lifts ago", soon(9, "i1") and stays(9, "i1"), bench.must("overrides")
    bench.kill("bus/b1")
    bench.limit_disks("bus/b1")
    bench.start("bus/b1")
    sleep(4)
    bench.disk("bus/b1").fill()
    said = bench.save("override full limit --at-most 2 --on inverter/i1 --reason work")
    yield "a gateway with a full disk obeys", soon(2, "i1"), said
    bench.free_disks()
    leader = next(line.split()[1] for line in bench.must("status").splitlines() if line.endswith("is the leader"))
    bench.save(f"keeper replace {leader} s3")
    needs(lambda: bench.run(f"revoke {leader}").returncode == 0, "its revocation")
    yield f"each outlasts the revocation of {leader}, which sealed it", stays(1, "i2", "i3") and stays(2, "i1") and stays(9, "i0"), bench.limits()


def lost_keepers(poletop: str) -> Findings:
    bench = Overridden(poletop)
    began = now()
    bench.save("override brief limit --at-most 3 --on inverter/i0 --for 40s --reason work")
    bench.kill(*KEEPERS)
    bench.wipe(*KEEPERS)
    bench.start(*KEEPERS)
    sleep(6)
    done = bench.run("stop")
    yield "keepers that have lost their log still pass a stop on", bench.soon(0), done.stdout + done.stderr
    bench.save("restore night.backup --yes")
    yield "and their restore does not lift it", done.returncode == 1 or bench.stays(0), bench.limits()
    bench.run("lift stop")
    yield "a timed one that only the field knew ends, and not early", bench.soon(9, seconds=70) and now() - began > 40, f"{now() - began:.1f} s {bench.run('overrides').stdout}"


def sunspec(poletop: str, has_leader: bool) -> Findings:
    """A stopped inverter's registers stay at zero. Its fail-safe is 60%."""
    fates = ("killed", "ended", "paused", "cut", "restarted", "wiped", "old", "left")
    inverters = {f"{fate}_{kind}": Inverter(kind) for fate in fates for kind in (103, 701)}
    yard = Yard(poletop, inverters)
    for name, inverter in inverters.items():
        yard.wire_inverter(name, inverter)
    reads = "input voltage(bus; pu: number) at bus.\noutput shown(lamp; n: number) at lamp hold.\nshown(L, 1) if lamp(L, _, _).\n"
    rule = "limit(I, 4) if inverter(I, B), voltage(B, _).\n"
    leased = reads + rule + "output limit(inverter; kw: number) at inverter.\nfailsafe limit(I, 3) if inverter(I, _)."
    yard.up(leased)
    needs(lambda: all(it.percent() == 80 for it in inverters.values()), "control")

    def those(*some: str) -> list[str]:
        return [f"bus/{name}" for name in inverters if name.startswith(some)]

    def lifted(since: float) -> dict[str, list[tuple[float, float]]]:
        return {name: rises for name, trace in seen.items() if (rises := [(round(at - since, 1), value) for at, value in trace if at > since])}

    disks = [yard.copy_disk(it) for it in those("old")]
    said = yard.must("stop")
    seen, since = traces({name: it.percent for name, it in inverters.items()}), now()
    yield "each has it when the command ends", not any(it.percent() for it in inverters.values()), said
    yard.kill(*list(yard.keepers) * (not has_leader), *those("killed", "restarted", "wiped", "old"))
    yard.kill(*those("ended"), how=signal.SIGTERM)
    yard.send(signal.SIGSTOP, *those("paused"))
    yard.network.isolate(those("cut", "old"))
    yard.wipe(*those("wiped"))
    for put_back in disks:
        put_back()
    yard.start(*those("restarted", "wiped", "old"))
    sleep(12)
    yard.kill(*those("wiped", "old"), how=signal.SIGTERM)
    yard.start(*list(yard.keepers) * (not has_leader), *those("killed", "ended", "wiped", "old"))
    yard.send(signal.SIGCONT, *those("paused"))
    yard.network.heal()
    sleep(10)
    yield "no fault lifts it", not lifted(since), lifted(since)
    write("held.rules", TABLES + reads + rule + "output limit(inverter; kw: number) at inverter hold.")
    done = yard.run("deploy held.rules --yes")
    yield "a program that declares the output `hold` is refused", done.returncode == 1 and "a stop holds" in done.stdout + done.stderr, done.stderr
    for what, program, flags in (("leaves it at 5", reads, "--leave limit=5"), ("leaves it unwritten", reads, "--leave limit=unwritten")):
        since = now()
        yard.deploy(TABLES + program, f"--yes {flags}")
        sleep(6)
        yard.kill(*those("restarted", "wiped", "old"))
        yard.wipe(*those("wiped"))
        for put_back in disks:
            put_back()
        yard.start(*those("restarted", "wiped", "old"))
        sleep(6)
        yard.deploy(TABLES + leased, "--yes")
        sleep(5)
        yield f"nor does a program that {what}", not lifted(since), lifted(since)
    since = now()
    for names in (list(inverters)[:-2], list(inverters)):
        write("grid/lamp.csv", "id,bus,inverter", *(f"{name},hub,{name}" for name in names))
        yard.init(inverter=["id,bus", *(f"{name},{name}" for name in names)])
        yard.must("deploy --grid cluster/grid --yes")
        sleep(7)
    yield "nor does leaving the grid model and returning", not lifted(since), lifted(since)
    yard.must("lift stop")
    yield "a lift does", until(lambda: all(it.percent() == 80 for it in inverters.values()), 3), {name: it.percent() for name, it in inverters.items()}
    sleep(2)
    yard.kill(*those(*fates))
    yield "and brings back the reversion timer, where that has a value", until(lambda: all(it.percent() == (80 if name.endswith("103") else 60) for name, it in inverters.items()), 4), {name: it.percent() for name, it in inverters.items()}


CASES: dict[str, Case] = {
    "override_random": partial(at_random, loses_keepers=False), "override_restored": partial(at_random, loses_keepers=True), "override_rules": rules,
    "override_corners": corners, "override_lost_keepers": lost_keepers,
    "override_sunspec_led": partial(sunspec, has_leader=True), "override_sunspec_leaderless": partial(sunspec, has_leader=False),
}
