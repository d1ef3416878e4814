"""A saved change is in force within 5 s at every device that can be reached, whatever has become of the other gateways."""
import signal
from collections.abc import Callable
from functools import partial
from time import sleep

from rig.links import drop_too

from .bench import KEEPERS, POLES, Bench, Case, Client, Findings, background, needs, now, until, write

IN_FORCE_S = 5
ABROAD = ("q1", "q2")

# Every value and every fail-safe is the edition and the feeder's mark. A fail-safe is negative.
PROGRAM = """table feeder(id; controller) at controller.
table bus(id; feeder, controller, far: number) at controller.
table inverter(id; bus) at bus.
fact mark(feeder; n: number) at feeder.
fact apart(bus) at bus.
input voltage(bus; pu: number) at bus {optional}.
state seen(inverter; n: 0..99999 starts 0) at inverter.
output limit(inverter; n: number) at inverter.
output own(inverter; n: number) at inverter.
output echo(inverter; n: number) at inverter.
output heard(inverter; n: number) at inverter.
output door(inverter; n: number) at inverter hold.
output flag(inverter; n: number) at inverter hold.
on(I, F) if inverter(I, B), bus(B, F, _, _).
code(I, {edition}000 + N) if on(I, F), mark(F, N).
code(I, {edition}000) if on(I, F), not mark(F, _).
failsafe limit(I, -N) if code(I, N).
failsafe own(I, -N) if code(I, N).
failsafe echo(I, -N) if code(I, N).
peak(F, max V) if voltage(B, V), bus(B, F, _, Far), Far <= {far}, not apart(B).
sound(F) if peak(F, V), V < 2.
limit(I, N) if code(I, N), on(I, F), sound(F){timer}.
failsafe heard(I, -1) if on(I, _).
buses(F, count) if voltage(B, _), bus(B, F, _, Far), Far <= {far}, not apart(B).
heard(I, N) if on(I, F), buses(F, N).
door(I, 1) if on(I, F), sound(F).
own(I, N) if code(I, N), inverter(I, B), voltage(B, _).
flag(I, N) if code(I, N), inverter(I, B), voltage(B, _).
next seen(I, N) if code(I, N), inverter(I, B), voltage(B, _).
echo(I, N) if seen(I, S), code(I, N), S > 0.
"""
# Each feeder is named for what befalls the gateway of its far bus.
FATES = ("well", "unborn", "killed", "paused", "cut", "deaf", "mute", "bare", "looping", "blinking", "hostless")


class Feeders:
    def __init__(self, poletop: str, links: str, optional: bool) -> None:
        self.bench, self.optional = Bench(poletop, links, ABROAD), optional
        self.edition, self.mark, self.is_over = 0, 0, False
        self.saves: list[tuple[float, int]] = []  # when each was acknowledged, and the code that it gives
        self.clients: dict[str, Client] = {}
        self.lay(has_far=True)
        self.bench.start(*self.bench.controllers)
        for feeder in FATES:
            for end in "abx":
                bus, inverter = f"bus/{feeder}_{end}", f"inverter/{feeder}_{end}"
                if (feeder, end) != ("unborn", "x"):
                    self.bench.start(bus)
                if (feeder, end) != ("bare", "x"):
                    client = Client(self.bench, bus, [bus, inverter], partial(dict, {(bus, "voltage"): {"pu": 1}}))
                    self.clients |= {inverter: client} if end != "x" else {}

    def lay(self, has_far: bool) -> None:
        homes = {(f, end): "q1" if (f, end) == ("hostless", "x") else pole for f in FATES for end, pole in zip("abx"[:2 + has_far], POLES, strict=False)}
        self.bench.init(feeder=["id,controller", *(f"{f},s1" for f in FATES)],
                        bus=["id,feeder,controller,far", *(f"{f}_{end},{f},{pole},{int(end == 'x')}" for (f, end), pole in homes.items())],
                        inverter=["id,bus", *(f"{f}_{end},{f}_{end}" for f in FATES for end in "ab")])

    def program(self, far: bool, timer: str = "") -> str:
        self.edition += 1
        return PROGRAM.format(edition=self.edition, far=int(far), timer=timer, optional="optional" * self.optional)

    def note(self) -> None:
        self.saves.append((now(), self.edition * 1000 + self.mark))

    def put_marks(self) -> None:
        self.mark += 1
        write("marks.csv", "feeder,n", *(f"{feeder},{self.mark}" for feeder in FATES))
        self.bench.must("put mark --from marks.csv")
        self.note()

    def put_marks_for_a_while(self, gap_s: float) -> None:
        began = now()
        while now() < began + 14:
            self.put_marks()
            sleep(gap_s)
        sleep(max(0, 7 - gap_s))

    def has(self, output: str, spared: tuple[str, ...] = ()) -> bool:
        return all(client.held(device, output) == self.edition * 1000 + self.mark for device, client in self.clients.items() if not device.startswith(spared))

    def harm(self) -> None:
        bench = self.bench
        others = bench.controllers
        bench.kill("bus/killed_x", *ABROAD)
        bench.send(signal.SIGSTOP, "bus/paused_x")
        bench.network.cut(["bus/cut_x"], others)
        bench.network.cut(others, ["bus/deaf_x"], both_ways=False)
        bench.network.cut(["bus/mute_x"], others, both_ways=False)
        background(self._flap)

    def _flap(self) -> None:
        while not self.is_over:
            self.bench.kill("bus/looping_x")
            self.bench.send(signal.SIGSTOP, "bus/blinking_x")
            sleep(1.3)
            self.bench.start("bus/looping_x")
            sleep(1.2)
            self.bench.send(signal.SIGCONT, "bus/blinking_x")
            sleep(0.15)

    def heal(self) -> None:
        self.is_over = True
        self.bench.network.heal()
        self.bench.send(signal.SIGCONT, "bus/paused_x")
        self.bench.start("bus/killed_x", "bus/unborn_x", *ABROAD)
        Client(self.bench, "bus/bare_x", ["bus/bare_x"], lambda: {("bus/bare_x", "voltage"): {"pu": 1}})

    def judge(self) -> Findings:
        """A device is late for as long as it holds the code of an earlier save."""
        ticks = [self.saves[0][0] + n / 20 for n in range(int((now() - self.saves[0][0]) * 20))]
        for output in ("limit", "own", "echo", "flag"):
            waits: dict[str, float] = {}
            for device, client in self.clients.items():
                for tick in ticks:
                    code = abs(client.held(device, output, tick) or 0)
                    reached = max((n for n, (_, saved) in enumerate(self.saves) if saved == code), default=-1)
                    if reached + 1 < len(self.saves):
                        waits[device] = max(waits.get(device, 0), tick - self.saves[reached + 1][0])
            late = {device[9:]: round(wait, 1) for device, wait in waits.items() if wait > IN_FORCE_S}
            yield f"`{output}` is on each save within 5 s", not late, late or f"at worst {max(waits.values(), default=0):.1f} s"

    def commands(self) -> Findings:
        again = [device for device, client in self.clients.items() if sum(it.is_new for it in client.of(device, "door")) > 1]
        yield "a command that stands throughout is given once", not again, again


def gateway_is_needed(poletop: str, by: str, links: str = "direct", gap_s: float = 7, optional: bool = False) -> Findings:
    """A change makes each feeder need a gateway that is in some trouble. Marks are then saved every `gap_s`."""
    grid = Feeders(poletop, links, optional)
    bench = grid.bench
    write("apart.csv", "bus", *(f"{feeder}_x" for feeder in FATES))
    if by == "grid":
        grid.lay(has_far=False)
    if by == "rollback":
        bench.deploy(grid.program(far=True))
    bench.deploy(grid.program(far=by in ("grid", "lifetime")))
    if by == "lifetime":
        bench.must("put apart --from apart.csv --for 16s")
    began = now()
    needs(lambda: grid.has("limit") and grid.has("echo"), "control")
    grid.harm()
    harmed = now()
    sleep(max(3, began + 16.5 - now()) if by == "lifetime" else 3)
    if by == "grid":
        grid.lay(has_far=True)
        bench.must("deploy --grid cluster/grid --yes")
    elif by == "rollback":
        bench.must("rollback --yes")
        grid.edition = 1
    elif by != "lifetime":
        bench.deploy(grid.program(far=by == "program", timer=" for 1 s" * (by == "timer")), "--yes")
    grid.put_marks_for_a_while(gap_s)
    yield from grid.judge()
    yield "what needs no other gateway is computed", grid.has("own"), ""
    grid.heal()
    if by == "timer":
        bench.start(*(f"feeder/{feeder}" for feeder in FATES))
    began = now()
    yield "control is back once all is well", until(lambda: grid.has("limit"), 12), f"{now() - began:.1f} s"
    sleep(2)
    yield from grid.commands()
    well = [it.value for it in grid.clients["inverter/well_a"].of("inverter/well_a", "limit") if it.at > harmed and it.value < 0]
    yield "a feeder with no trouble never fails safe", by == "timer" or not well, well


def site_lags(poletop: str, links: str = "direct", gap_s: float = 7, optional: bool = False) -> Findings:
    """A feeder's far site computes and is heard by its neighbours, but no keeper can send it a slice. There is a leader throughout."""
    grid = Feeders(poletop, links, optional)
    bench = grid.bench
    bench.start("bus/unborn_x")
    Client(bench, "bus/bare_x", ["bus/bare_x"], lambda: {("bus/bare_x", "voltage"): {"pu": 1}})
    bench.deploy(grid.program(far=True))
    needs(lambda: grid.has("limit") and grid.has("echo"), "control")
    sleep(3)
    bench.network.cut(list(ABROAD), list(KEEPERS))
    cut = now()
    sleep(3)
    grid.put_marks_for_a_while(gap_s)
    yield from grid.judge()
    yield "other feeders are computed", grid.has("limit", spared=("inverter/hostless",)), ""
    bench.network.heal()
    began = now()
    yield "control is back once all is well", until(lambda: grid.has("limit"), 12), f"{now() - began:.1f} s"
    sleep(2)
    yield from grid.commands()
    short = {device: it.value for device, client in grid.clients.items() for it in client.of(device, "heard") if it.at > cut and 0 < it.value < 3}
    yield "no value leaves out a gateway that is well", not short, short
    well = [it.value for it in grid.clients["inverter/well_a"].of("inverter/well_a", "limit") if it.at > cut and it.value < 0]
    yield "a feeder with no trouble never fails safe", not well, well


def counted_as_behind(poletop: str) -> Findings:
    """`status` counts a device for as long as it is driven by an older revision."""
    bench = Bench(poletop, abroad=ABROAD)
    bench.init(feeder=["id,controller", "f,q1"], bus=["id,feeder,controller,far", "a,f,q1,0"], inverter=["id,bus", "a,a", "b,a"])
    bench.start(*bench.controllers, "bus/a")
    client = Client(bench, "bus/a", ["bus/a", "inverter/a", "inverter/b"], lambda: {("bus/a", "voltage"): {"pu": 1}})
    bench.deploy(PROGRAM.format(edition=1, far=0, timer="", optional=""))
    needs(lambda: client.held("inverter/a", "limit") == 1000, "control")
    yield "none is behind at first", until(lambda: bench.ask("status")["outdated_devices"] == 0, 5), ""
    for pole in ABROAD:  # Questions pass, but a slice is too long.
        drop_too(f"ip daddr {bench.hosts[pole]} udp length > 400")
    bench.must("put mark feeder=f n=1")
    sleep(12)
    is_behind, status = client.held("inverter/a", "limit") == 1000, bench.run("status").stdout
    yield "a device that its slice cannot reach is told of", not is_behind or "BEHIND" in status or "OVERDUE" in status, f"behind: {is_behind}; {status}"
    bench.network.heal()
    needs(lambda: client.held("inverter/a", "limit") == 1001, "the change")
    yield "none is behind afterwards", until(lambda: bench.ask("status")["outdated_devices"] == 0, 5), ""


def own_path(poletop: str, half: int, links: str = "standard") -> Findings:
    """The trouble is between the keepers and the device itself, but there is always a way round. Another gateway of its scope is dead."""
    bench = Bench(poletop, links)
    bench.init(feeder=["id,controller", "f,s1"], bus=["id,feeder,controller,far", "a,f,p1,0", "b,f,p2,0", "x,f,p3,1"], inverter=["id,bus", "a,a"])
    bench.limit_disks("p1", "bus/a")
    bench.start(*bench.controllers, "bus/a", "bus/b")
    client, _ = (Client(bench, f"bus/{bus}", [f"bus/{bus}", f"inverter/{bus}"], partial(dict, {(f"bus/{bus}", "voltage"): {"pu": 1}})) for bus in "ab")
    cut, keepers, poles = bench.network.cut, list(KEEPERS), list(POLES)
    harms: dict[str, Callable[[str], object]] = {  # Each is given the leader.
        "its pole hears no keeper": lambda _: cut(keepers, ["p1"], both_ways=False),
        "no keeper hears its pole": lambda _: cut(["p1"], keepers, both_ways=False),
        "its pole reaches only gateways": lambda _: cut(["p1"], keepers + poles[1:]),
        "no pole reaches a keeper": lambda _: cut(poles, keepers),
        "one pole reaches the keepers": lambda _: cut(poles[:3], keepers),
        "only poles are reached, by one follower": lambda leader: (cut(["bus/a"], keepers), cut(poles, [leader, next(it for it in keepers if it != leader)])),
        "the leader reaches only keepers": lambda leader: cut([leader], [*poles, "bus/a", "bus/b"]),
        "its pole is paused": lambda _: bench.send(signal.SIGSTOP, "p1"),
        "its pole and a standby are paused": lambda _: bench.send(signal.SIGSTOP, "p1", "p2"),
        "it reaches only keepers": lambda _: cut(["bus/a"], poles),
        "its pole's disk is full": lambda _: bench.disk("p1").fill(),
        "its own disk is full": lambda _: bench.disk("bus/a").fill(),
        "its link loses a fifth": lambda _: cut(["bus/a"], bench.controllers, percent=20),
        "the leader dies as it answers": lambda _: None}
    for n, (name, harm) in enumerate(list(harms.items())[half::2], 1):
        bench.deploy(PROGRAM.format(edition=2 * n, far=0, timer="", optional=""))
        needs(lambda: client.held("inverter/a", "limit") == 2000 * n, "control")  # noqa: B023
        write("next.rules", PROGRAM.format(edition=2 * n + 1, far=1, timer="", optional=""))
        sleep(4)
        leader = bench.ask("status")["leader"]
        harm(leader)
        bench.must("deploy next.rules --yes")
        saved = now()
        if name.endswith("as it answers"):
            bench.kill(leader)
        until(lambda: abs(client.held("inverter/a", "limit") or 0) == 2000 * n + 1000, 12)  # noqa: B023
        yield f"a change is in force within 5 s though {name}", now() - saved <= IN_FORCE_S, f"{now() - saved:.1f} s"
        bench.network.heal()
        bench.free_disks()
        bench.send(signal.SIGCONT, *POLES)
        bench.start(*(it for it in KEEPERS if it not in bench.processes))


CASES: dict[str, Case] = {
    **{f"saved_{by}": partial(gateway_is_needed, by=by) for by in ("grid", "program", "rollback", "lifetime", "timer")},
    "saved_stream": partial(gateway_is_needed, by="program", gap_s=0.4),
    "saved_trickle": partial(gateway_is_needed, by="grid", gap_s=2.5, links="standard"),
    "saved_optional": partial(gateway_is_needed, by="program", optional=True, links="standard"),
    "saved_optional_stream": partial(gateway_is_needed, by="grid", optional=True, gap_s=0.7),
    **{f"saved_own_path_{half}": partial(own_path, half=half) for half in (0, 1)},
    "saved_behind": counted_as_behind, "saved_site_lags": site_lags,
    "saved_site_lags_stream": partial(site_lags, gap_s=1, optional=True),
}
