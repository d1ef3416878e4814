"""Setpoints that must not come back, tags that must hold, timers across changes, and latches that move."""
import random
import signal
from collections.abc import Callable
from functools import partial
from itertools import groupby
from time import sleep

from .bench import KEEPERS, POLES, Bench, Case, Client, Findings, Readings, needs, now, until
from .yard import each, traces

FEEDERS = """table feeder(id; controller) at controller.
table bus(id; feeder, controller) at controller.
input voltage(bus; pu: number) at bus.
"""
RISING = FEEDERS + """output least(bus; n: number) at bus.
output most(bus; n: number) at bus.
output total(bus; n: number) at bus.
output step(bus; n: number) at bus hold.
failsafe least(B, -1) if bus(B, _, _).
failsafe most(B, -1) if bus(B, _, _).
failsafe total(B, -1) if bus(B, _, _).
fact mark(; n: number) everywhere.
all(F, min V, max V, sum V) if voltage(B, V), bus(B, F, _), mark(N), V > -N.
least(B, Low) if all(F, Low, _, _), bus(B, F, _).
most(B, floor(High * 2)) if all(F, _, High, _), bus(B, F, _).
total(B, floor(Sum)) if all(F, _, _, Sum), bus(B, F, _).
step(B, floor(Low * 2)) if all(F, Low, _, _), bus(B, F, _).
"""


def rising_readings(poletop: str, fault: str) -> Findings:
    """Every reading only rises, so an output that has left a value can return to it only on older readings."""
    shapes = dict(zip("bcdefgh", ["1112", "1112", "1112", "1112", "12", "1123", "11222"], strict=True))  # each area's feeder, by the poles of its buses
    bench, began = Bench(poletop, "standard", [f"{area}{n}" for area in shapes for n in "123"]), now()
    buses = {f"{area}b{b}": f"{area},{area}{pole}" for area, poles in shapes.items() for b, pole in enumerate(poles)}
    bench.init(feeder=["id,controller", *(f"{area},{area}3" for area in shapes)], bus=["id,feeder,controller", *(f"{b},{row}" for b, row in buses.items())], mark=["n", "1"])
    gateways = [f"bus/{bus}" for bus in buses]
    bench.start(*bench.controllers, *gateways)

    def measure(bus: str) -> Readings:
        return {(bus, "voltage"): {"pu": round(now() - began, 3)}}

    clients = [Client(bench, bus, [bus], partial(measure, bus)) for bus in gateways]
    bench.deploy(RISING)
    needs(lambda: all((client.held(client.devices[0], "least") or 0) > 0 for client in clients), "control")
    while now() < began + 100:
        victims, length = [area + random.choice("1112") for area in shapes], random.choice([0.3, 0.6, 1, 1.4])
        if fault == "pauses":
            bench.send(signal.SIGSTOP, *victims)
        elif fault == "slow":
            bench.network.slow(victims + random.sample(gateways, 3), random.choice([0.15, 0.3, 0.5]))
        elif fault == "restarts":
            bench.kill(*victims)
        elif fault == "partial":
            bench.network.cut(victims, random.sample(list(bench.hosts), len(bench.hosts) // 2), random.random() < 0.5)
        elif fault != "saves":
            bench.network.isolate(victims)
        for _ in range({"saves": 5, "cuts_and_saves": 1}.get(fault, 0)):
            bench.run(f"put mark n={random.randrange(1, 999)}")
        sleep(length)
        if fault == "restarts":
            bench.start(*victims)
        bench.send(signal.SIGCONT, *victims)
        bench.network.heal()
        sleep(random.uniform(0.3, 2))
    for output in ("least", "most", "total", "step"):
        count, returns = 0, []
        for client in clients:
            computed = [it for it in client.of(client.devices[0], output) if it.source == "rule"]
            runs = [next(same) for _, same in groupby(computed, key=lambda it: it.value)]
            count += len(runs)
            returns += [f"{client.devices[0]} at {it.at:.3f}: {[r.value for r in runs[max(0, n - 3):n + 1]]}"
                        for n, it in enumerate(runs) if it.value < runs[n - 1].value and it.value in (r.value for r in runs[max(0, n - 30):n])]
        yield f"`{output}` never returns to a value", not returns, f"{len(returns)} of {count}: {returns[:3]}"


TAGGED = FEEDERS + """fact tag(bus; kw: number) at bus.
output limit(bus; kw: number) at bus take min.
output floor(bus; kw: number) at bus take max.
failsafe limit(B, 25) if bus(B, _, _).
failsafe floor(B, -25) if bus(B, _, _).
peak(F, max V) if voltage(B, V), bus(B, F, _).
limit(B, 100 / V) if peak(F, V), bus(B, F, _).
floor(B, -100 / V) if peak(F, V), bus(B, F, _).
tagged(B, Kw) if tag(B, Kw).
limit(B, Kw) if tagged(B, Kw).
floor(B, -Kw) if tag(B, Kw).
"""


def tags(poletop: str) -> Findings:
    """A tag holds its device at zero through every kind of fail-safe, whether it was put before the trouble or during it."""
    bench = Bench(poletop)
    troubles = ("silent", "fault", "dead", "cut", "stopped", "restarted", "alone")
    feeders = [f"{trouble}_{when}" for trouble in troubles for when in ("before", "during")]
    bench.init(feeder=["id,controller", *(f"{f},s1" for f in feeders)], bus=["id,feeder,controller", *(f"{f}{end},{f},{pole}" for f in feeders for end, pole in (("", "p1"), ("_x", "p2")))])
    volts: dict[str, float | None] = {f"{f}{end}": 1 for f in feeders for end in ("", "_x")}

    def measure(bus: str) -> Readings:
        pu = volts[bus]
        return {} if pu is None else {(f"bus/{bus}", "voltage"): {"pu": pu}}

    bench.start(*bench.controllers, *(f"bus/{bus}" for bus in volts))
    clients = {bus: Client(bench, f"bus/{bus}", [f"bus/{bus}"], partial(measure, bus)) for bus in volts}
    bench.deploy(TAGGED)
    needs(lambda: all(clients[f].held(f"bus/{f}", "limit") == 100 for f in feeders), "control")

    def play(feeder: str) -> tuple[set[float | None], float | None]:
        (trouble, when), bus = feeder.split("_"), f"bus/{feeder}"

        def tag() -> dict[str, list[tuple[float, float | None]]]:
            bench.must(f"put tag bus={feeder} kw=0")
            sleep(5)
            return traces({output: partial(clients[feeder].held, bus, output) for output in ("limit", "floor")})

        seen = tag() if when == "before" else {}
        if trouble == "silent":
            volts[f"{feeder}_x"] = None
        elif trouble == "fault":
            volts[feeder] = volts[f"{feeder}_x"] = 0
        elif trouble != "cut":
            bench.kill(f"{bus}_x")
        else:
            bench.network.cut([f"{bus}_x"], bench.controllers)
        sleep(3)
        seen = seen or tag()
        if trouble in ("stopped", "restarted", "alone"):
            bench.kill(bus, how=signal.SIGTERM if trouble == "stopped" else signal.SIGKILL)
            if trouble == "alone":
                bench.network.cut([bus], bench.controllers)
            bench.start(bus)
        sleep(6)
        values = {value for trace in seen.values() for _, value in trace}
        bench.must(f"delete tag bus={feeder}")
        sleep(5)
        return values, 25 if trouble == "alone" else clients[feeder].held(bus, "limit")

    for feeder, (values, after) in each({feeder: partial(play, feeder) for feeder in feeders}).items():
        yield f"{feeder} stays at zero, and has its fail-safe once the tag is gone", values == {0} and after == 25, f"{values}, then {after}"


CEILED = FEEDERS + """fact ceiling(feeder; pu: number) at feeder.
fact note(feeder; n: number) at feeder.
fact apart(bus) at bus.
output cut(bus; on: number) at bus take max.
failsafe cut(B, -1) if bus(B, _, _).
peak(F, max V) if voltage(B, V), bus(B, F, _), not apart(B).
hot(B) if peak(F, V), bus(B, F, _), ceiling(F, Top), V > Top + {margin}.
cut(B, N / 1000) if bus(B, F, _), note(F, N).
cut(B, 1) if hot(B) for 12 s.
"""


def thresholds(poletop: str, by_deploy: bool = False) -> Findings:
    """The voltage is 1.06 from 0 s, and 1.08 from 4 s. At 9 s something changes. The timer is of 12 s."""
    bench = Bench(poletop, "standard")
    # The earliest and the latest time of the cut.
    due = {"raised": (16, 23), "expires": (16, 24), "while_cut_off": (16, 26), "apart": (16, 23), "raised_and_back": (12, 24), "lowered": (12, 23),
           "other_facts": (12, 14), "untouched": (12, 14), "ended": (12, 14), "rewritten": (12, 14), "lowered_often": (12, 23)}
    due = {"raised": (16, 23)} if by_deploy else due
    bench.init(feeder=["id,controller", *(f"{f},s1" for f in due)], ceiling=["feeder,pu", *(f"{f},{1.07 if f == 'expires' else 1.05}" for f in due)],
               note=["feeder,n", *(f"{f},0" for f in due)], bus=["id,feeder,controller", *(f"{f}{end},{f},{pole}" for f in due for end, pole in (("", "p1"), ("_x", "p2")))])
    began = [now() + 999]

    def measure(bus: str) -> Readings:
        t = now() - began[0]
        return {(f"bus/{bus}", "voltage"): {"pu": 1 if t < 0 or (bus == "apart" and t < 4) else 1.06 if t < 4 else 1.08}}

    buses = [f"{f}{end}" for f in due for end in ("", "_x")]
    bench.start(*bench.controllers, *(f"bus/{bus}" for bus in buses))
    clients = {bus: Client(bench, f"bus/{bus}", [f"bus/{bus}"], partial(measure, bus)) for bus in buses}
    bench.deploy(CEILED.format(margin=0))
    needs(lambda: all(clients[f].held(f"bus/{f}", "cut") == 0 for f in due), "control")
    began[0] = now() + 2

    def at(t: float, line: str = "") -> None:
        sleep(max(0, began[0] + t - now()))
        if line:
            bench.must(line)

    def often(line: Callable[[int], str]) -> None:
        for n in range(1, 14):
            at(2 * n, line(n))

    def cut_off() -> None:
        at(8.5)
        bench.network.cut(["bus/while_cut_off"], bench.controllers)
        at(8.6, "put ceiling feeder=while_cut_off pu=1.07")
        at(8.9, "put note feeder=while_cut_off n=1")
        at(9.5)
        bench.network.heal()

    def in_turn(feeder: str, *steps: tuple[float, float]) -> None:
        for t, pu in steps:
            at(t, f"put ceiling feeder={feeder} pu={pu}")

    if by_deploy:
        at(8.5)
        bench.deploy(CEILED.format(margin=0.02), "--yes")
    else:
        stories: dict[str, Callable[[], None]] = {
              "raised": partial(in_turn, "raised", (9, 1.07)), "lowered": partial(in_turn, "lowered", (9, 1.04)),
              "raised_and_back": partial(in_turn, "raised_and_back", (9, 1.07), (10, 1.05)),
              "ended": partial(in_turn, "ended", (16, 1.03), (19, 1.07), (22, 1.02)),
              "expires": partial(at, -1, "put ceiling feeder=expires pu=1.05 --for 10s"), "apart": partial(at, 9, "put apart bus=apart_x"),
              "while_cut_off": cut_off, "other_facts": partial(often, lambda n: f"put note feeder=other_facts n={n}"),
              "rewritten": partial(often, lambda _: "put ceiling feeder=rewritten pu=1.05"),
              "lowered_often": partial(often, lambda n: f"put ceiling feeder=lowered_often pu={1.05 - n / 1000:.3f}")}
        each(stories)
    at(28)
    for feeder, (first, last) in due.items():
        writes = [(round(it.at - began[0], 4), it.value) for it in clients[feeder].of(f"bus/{feeder}", "cut") if it.at > began[0]]
        cut = next((t for t, value in writes if value == 1), 999)
        yield f"{feeder} is cut between {first} and {last} s, and stays so", first <= cut <= last and all(value == 1 for t, value in writes if t > cut), [it for it in writes if it[0] >= cut][:6]


LATCH = """table bus(id; controller) at controller.
table relay(id; bus) at bus.
input fault(relay; on: number) at relay.
state tripped(relay; {column}: 0..1 starts 0) at relay kept.
output limit(relay; kw: number) at relay.
failsafe limit(R, 1) if relay(R, _).
next tripped(R, 1) if fault(R, 1).
next tripped(R, 0) if fault(R, 2).
limit(R, 5 - 5 * T) if tripped(R, T).
"""
BARE = """table bus(id; controller) at controller.
table relay(id; bus) at bus.
output limit(relay; kw: number) at relay.
failsafe limit(R, 1) if relay(R, _).
limit(R, 3) if relay(R, _).
"""


def latches(poletop: str, then: str) -> Findings:
    """Tripped latches move to other gateways and are reset there. Whatever happens next, none may come back tripped."""
    bench, fault = Bench(poletop), [0]
    fates = ("runs", "restarts", "crashes", "wiped", "twice")
    relays = [f"relay/{fate}" for fate in fates]

    def place(end: str, present: bool = True) -> None:
        bench.init(bus=["id,controller", *(f"{fate}_{e},{pole}" for fate in fates for e, pole in zip("abc", POLES, strict=False))],
                   relay=["id,bus", "other,runs_c", *(f"{fate},{fate}_{end}" for fate in fates if present)])

    def measure(relay: str) -> Readings:
        return {(relay, "fault"): {"on": fault[0]}}

    def limits(end: str) -> dict[str, float | None]:
        return {fate: clients[fate, end].held(f"relay/{fate}", "limit") for fate in fates}

    def show(on: int, end: str, limit: int) -> None:
        fault[0] = on
        needs(lambda: set(limits(end).values()) == {limit}, f"{limit} at {end}")
        sleep(0.5)
        fault[0] = 0

    place("a")
    bench.start(*bench.controllers, *(f"bus/{fate}_{end}" for fate in fates for end in "abc"))
    clients = {(relay[6:], end): Client(bench, f"bus/{relay[6:]}_{end}", [relay], partial(measure, relay)) for relay in relays for end in "abc"}
    bench.deploy(LATCH.format(column="on"))
    show(0, "a", 5)
    show(1, "a", 0)
    place("b")
    bench.must("deploy --grid cluster/grid --yes")
    yield "a trip goes with its relay", until(lambda: set(limits("b").values()) == {0}, 20), limits("b")
    show(2, "b", 5)
    if then == "dropped":
        bench.deploy(BARE, "--yes")
    elif then == "renamed":
        bench.deploy(LATCH.format(column="off"), "--yes")
    elif then == "removed":
        place("b", present=False)
        bench.must("deploy --grid cluster/grid --yes")
    sleep(12)
    for turn in range(2):
        victims = [f"bus/{fate}_b" for fate in (fates[4:] if turn else fates[1:])]
        for victim in victims:
            bench.kill(victim, how=signal.SIGTERM if "restarts" in victim else signal.SIGKILL)
        if not turn:
            bench.wipe("bus/wiped_b")
            bench.kill(*KEEPERS)
            bench.start(*KEEPERS)
        bench.start(*victims)
        sleep(6)
    end = {"back": "a", "on": "c"}.get(then, "b")
    place(end)
    since = now()
    bench.deploy(LATCH.format(column="on"))
    sleep(12)
    for fate in fates:
        values = [it.value for it in clients[fate, end].of(f"relay/{fate}", "limit") if it.at > since - 12]
        yield f"the latch of a gateway that {fate} stays reset", 0 not in values and limits(end)[fate] == 5, values
    show(1, end, 0)
    bench.kill(*(f"bus/{fate}_{end}" for fate in fates))
    bench.start(*(f"bus/{fate}_{end}" for fate in fates))
    sleep(6)
    yield "a new trip outlasts a crash", set(limits(end).values()) == {0}, limits(end)


CASES: dict[str, Case] = {
    **{f"rising_{fault}": partial(rising_readings, fault=fault) for fault in ("cuts", "pauses", "slow", "restarts", "partial", "saves", "cuts_and_saves")},
    "tags": tags, "thresholds": thresholds, "thresholds_by_deploy": partial(thresholds, by_deploy=True),
    **{f"latches_{then}": partial(latches, then=then) for then in ("stay", "dropped", "renamed", "removed", "back", "on")},
}
