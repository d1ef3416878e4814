"""Equipment that forgets, is slow, is removed or cannot be read back ends up with the right value, and gets no command twice."""
import signal
from collections.abc import Sequence
from functools import partial
from itertools import pairwise
from pathlib import Path
from time import sleep

from rig import modbus
from rig.modbus import Line, Refusal

from .bench import KEEPERS, Case, Findings, needs, now, until, write
from .sunspec import Inverter
from .yard import TABLES, Yard, each, traces

# The limit is 2 kW, and its fail-safe 1 kW, which is 20%. With `idle` it is the fail-safe.
FIXED = """fact idle(inverter) at inverter.
output limit(inverter; kw: number) at inverter.
failsafe limit(I, 1) if inverter(I, _).
limit(I, 2) if inverter(I, _), not idle(I).
"""
FLOW, LIMIT = "[input.flow]\nkw = { address = 9 }\n", "[output.limit]\naddress = 2\n"
BLIND = "read_back = false\n"


class Device(modbus.Device):
    hangs_up = False


def reboots(poletop: str) -> Findings:
    """Each has a write-only limit, which it forgets. The `blink` of one is too short to be noticed."""
    outages = {"silent": 4, "hangs_up": 4, "brief": 1.2, "serial": 4, "no_input": 4, "no_input_hangs_up": 4, "idle": 4, "blink": 0, "wakes_slowly": 3}
    devices = {name: Device() for name in outages}
    yard = Yard(poletop, devices)
    for name, device in devices.items():
        device.hangs_up = name.endswith("hangs_up")
        yard.wire_map(name, Line({1: device}).place(1) if name == "serial" else device.place, FLOW * (not name.startswith("no_input")) + LIMIT + BLIND)
    yard.up(FIXED)
    needs(lambda: all(it.registers.get(2) == 2 for it in devices.values()), "the limits")
    yard.must("put idle inverter=idle")
    sleep(3)

    def play(name: str) -> float:
        device = devices[name]
        device.is_on = False
        sleep(outages[name])
        device.is_on = True
        sleep(1.5 * (name == "wakes_slowly"))  # Its port answers before its settings are loaded.
        device.registers, back = {}, now()
        until(lambda: device.registers.get(2) == (1 if name == "idle" else 2), 70)
        return now() - back

    for name, took in each({name: partial(play, name) for name in devices}).items():
        is_noticed = not name.startswith(("blink", "no_input", "wakes"))
        yield f"{name} has its limit again", took < (5 if is_noticed else 65), f"{took:.1f} s, {len(devices[name].writes)} writes in all"


def no_longer_written(poletop: str, because: str) -> Findings:
    """A write-only limit is written again now and then. That must end once it is no longer this gateway's to keep in force."""
    yard, device, twin = Yard(poletop, ["old", "heir"]), Device(), Device()
    yard.wire_map("old", device.place, FLOW + LIMIT + BLIND)
    yard.wire_map("old", twin.place, FLOW + LIMIT + BLIND, gateway="heir")
    yard.up(FIXED)
    needs(lambda: device.registers.get(2) == 2, "the limit")
    if because == "moved":
        yard.init(inverter=["id,bus", "old,heir", "heir,heir"])
        yard.must("deploy --grid cluster/grid --yes")
    elif because == "dropped":
        yard.deploy(TABLES + FIXED.replace("limit", "other"), "--yes --leave limit=unwritten")
    else:
        yard.deploy(TABLES + "output limit(inverter; kw: number) at inverter hold.\nlimit(I, 2) if inverter(I, _).", "--yes")
    sleep(8)
    since, device.is_on = now(), False
    sleep(3)
    device.is_on = True
    sleep(20)
    yield f"one that is {because} is left alone", not device.written(2, since), device.written(2)


def silences(poletop: str) -> Findings:
    """A lease ends while the device does not answer. Its fail-safe must come soon after it does again."""
    devices = {f"{kind}_{wire}_{n}": Inverter() if kind == "sunspec" else Device() for kind in ("sunspec", "map") for wire in ("tcp", "closed", "serial") for n in range(3)}
    yard = Yard(poletop, devices)
    for name, device in devices.items():
        device.hangs_up = "closed" in name
        place = Line({1: device}).place(1) if "serial" in name else device.place
        if isinstance(device, Inverter):
            yard.wire_inverter(name, device, place)
        else:
            yard.wire_map(name, place, FLOW + LIMIT)
    yard.up(FIXED)

    def holds(device: modbus.Device, kw: int) -> bool:
        return device.percent() == 20 * kw if isinstance(device, Inverter) else device.registers.get(2) == kw

    needs(lambda: all(holds(it, 2) for it in devices.values()), "the limits")

    def play(name: str) -> float:
        devices[name].is_on = False
        yard.must(f"put idle inverter={name}")
        sleep(9 + 0.7 * int(name[-1]))
        devices[name].is_on, back = True, now()
        until(lambda: holds(devices[name], 1), 10)
        return now() - back

    for name, took in each({name: partial(play, name) for name in devices}).items():
        yield f"{name} has its fail-safe within 1.5 s of its return", took < 1.5, f"{took:.1f} s"


class HidesItsSwitch(Inverter):
    def read(self, address: int, count: int) -> list[int]:
        return [0 if at == self.switch else word for at, word in enumerate(super().read(address, count), address)]


class IgnoresItsSwitch(Inverter):
    """It acknowledges being switched on, and stays off."""

    def write(self, address: int, words: Sequence[int]) -> None:
        super().write(address, words)
        self.registers[self.switch] = 0


def switches(poletop: str) -> Findings:
    inverters = {"hides": HidesItsSwitch(), "hides_701": HidesItsSwitch(701), "ignores": IgnoresItsSwitch(), "leftovers": Inverter(), "idle": Inverter()}
    delays = [inverters["leftovers"].value + n for n in (1, 3)]
    for name in ("leftovers", "idle"):
        inverters[name].registers |= dict.fromkeys(delays, 60)
    yard = Yard(poletop, inverters)
    for name, inverter in inverters.items():
        yard.wire_inverter(name, inverter)
    write("cluster/grid/idle.csv", "inverter", "idle")
    yard.up(FIXED + """input power(inverter; limit_kw: number) at inverter.
            output shown(lamp; n: number) at lamp.
            failsafe shown(L, -1) if lamp(L, _, _).
            shown(L, Kw) if lamp(L, _, I), power(I, Kw).""")
    needs(lambda: inverters["leftovers"].percent() == 40, "a limit")
    for moment in ("at first", "after a reboot", "after a restart of the gateway", "in fail-safe"):
        if moment == "after a reboot":
            for name, inverter in inverters.items():
                inverter.registers |= {inverter.switch: 0, inverter.value: 10000} | (dict.fromkeys(delays, 60) if name in ("leftovers", "idle") else {})
        elif moment == "after a restart of the gateway":
            yard.kill(*(f"bus/{name}" for name in inverters))
            yard.start(*(f"bus/{name}" for name in inverters))
        elif moment == "in fail-safe":
            yard.must("put idle inverter=hides")
            yard.must("put idle inverter=hides_701")
        sleep(6)
        seen = traces({name: inverter.percent for name, inverter in inverters.items()})
        shown = traces({name: partial(yard.lamps.held, f"lamp/{name}", "shown") for name in inverters})
        sleep(4)
        for name, inverter in inverters.items():
            true, told = {percent for _, percent in seen[name]}, {kw for _, kw in shown[name]}
            is_held = name == "ignores" or true == {20 if name == "idle" or (moment == "in fail-safe" and "hides" in name) else 40}
            yield f"{name}, {moment}, is held and reported truly or not at all", is_held and told <= {-1, *(it / 20 for it in true)}, f"{true}%, {told} kW"
            if name in ("leftovers", "idle"):
                yield f"{name}, {moment}, has no window or ramp", not any(inverter.registers[at] for at in delays), ""


def stepping(poletop: str) -> Findings:
    """The rule starts from the limit in force, and the fail-safe is full power. A plain inverter that is switched off must come under control."""
    inverters = {f"plain_{kind}": Inverter(kind) for kind in (103, 701)}
    yard = Yard(poletop, inverters)
    for name, inverter in inverters.items():
        yard.wire_inverter(name, inverter)
    yard.up("""input power(inverter; kw: number, limit_kw: number) at inverter.
            output limit(inverter; kw: number) at inverter.
            failsafe limit(I, 5) if inverter(I, _).
            limit(I, max(2, Held - 0.5)) if power(I, _, Held).""")
    for moment in ("a start", "a reboot", "a restart of its gateway"):
        yield f"it is stepped down after {moment}", until(lambda: all(it.percent() == 40 for it in inverters.values()), 15), [it.percent() for it in inverters.values()]
        gateways = [f"bus/{name}" for name in inverters if moment == "a reboot"]
        yard.kill(*gateways)
        for inverter in inverters.values():
            inverter.registers |= {inverter.switch: 0, inverter.value: 10000, inverter.timer: 0}
        yard.start(*gateways)


class PointByPoint(Inverter):
    """It takes one register at a time, and one write a second."""

    def __init__(self, kind: int) -> None:
        super().__init__(kind)
        self.last = 0.0
        self.taken: list[tuple[float, int]] = []  # the limits that it has accepted

    def write(self, address: int, words: Sequence[int]) -> None:
        if len(words) > (2 if address == self.timer - 1 and self.kind == 701 else 1):
            raise Refusal(3)
        if now() < self.last + 0.95:
            raise Refusal(6)
        self.last = now()
        self.taken += [(now(), words[0])] * (address == self.value)
        super().write(address, words)


class Sluggish(PointByPoint):
    """It also rounds its limit to whole percents, and shows a write only a second and a half later."""

    def write(self, address: int, words: Sequence[int]) -> None:
        super().write(address, [words[0] // 100 * 100] if (address, len(words)) == (self.value, 1) else words)

    def read(self, address: int, count: int) -> list[int]:
        words = list(super().read(address, count))
        if address <= self.value < address + count:
            words[self.value - address] = next((value // 100 * 100 for at, value in reversed(self.taken) if at < now() - 1.5), 10000)
        return words


def slow_switching(poletop: str) -> Findings:
    """The limit moves with each reading. An inverter starts at full power, and goes back to it at a reboot."""
    inverters = {f"{gap}_{quirk}_{kind}": (Sluggish if quirk == "rounds" else PointByPoint)(kind)
                 for gap in ("told", "untold") for quirk in ("plain", "rounds", "seldom") for kind in (103, 701)}
    yard = Yard(poletop, inverters, "standard")
    for name, inverter in inverters.items():
        inverter.period = 0.7 if "seldom" in name else 0.05
        yard.wire_inverter(name, inverter, more="write_gap_ms = 1000" * name.startswith("told"))
    yard.up("""input voltage(bus; pu: number) at bus.
            output limit(inverter; kw: number) at inverter.
            failsafe limit(I, 1) if inverter(I, _).
            limit(I, 2 + mod(V * 97, 1)) if inverter(I, B), voltage(B, V).""")
    needs(lambda: any(it.writes for it in inverters.values()), "a write")
    for moment in ("a start", "a reboot"):
        began, seen = now(), traces({name: inverter.percent for name, inverter in inverters.items()})
        while now() < began + 35:
            for inverter in inverters.values():
                inverter.pu = (1 + now() % 7 / 100,) * 3
            sleep(0.1)
        for name, inverter in inverters.items():
            trace = [*seen[name], (now(), 0)]
            full = sum(after[0] - at for (at, percent), after in pairwise(trace) if percent == 100)
            computed = next((f"{at - began:.1f}" for at, percent in trace if 20 < percent < 100), None)
            yield f"{name} is soon limited after {moment}, and then controlled", full < 7 and bool(computed), f"at full power for {full:.1f} s, computed from {computed} s"
            inverter.registers |= {inverter.switch: 0, inverter.value: 10000, inverter.timer: 0}
            inverter.taken.clear()


def removals(poletop: str) -> Findings:
    """Each gateway crashes, and its equipment is taken out of its file before it starts again."""
    names = ("plain", "blind", "map_gone", "away", "twice", "readdressed", "serial", "renumbered", "off_the_grid", "moved", "running_away", "no_keeper")
    devices = {name: Device() for name in names}
    yard = Yard(poletop, [*names, "heir"])
    for name, device in devices.items():
        yard.wire_map(name, Line({1: device}).place(1) if name == "serial" else device.place, FLOW + LIMIT + BLIND * (name in ("blind", "moved")))
    yard.up(FIXED)
    needs(lambda: all(it.registers.get(2) == 2 for it in devices.values()), "the limits")
    sleep(2)
    crashed = [f"bus/{name}" for name in names if name != "running_away"]
    yard.kill(*crashed)
    devices["away"].is_on = devices["twice"].is_on = devices["running_away"].is_on = False
    kept = [name for name in yard.names if name != "off_the_grid"]
    yard.init(inverter=["id,bus", *(f"{name},{'heir' if name == 'moved' else name}" for name in kept)], lamp=["id,bus,inverter", "plain,hub,plain"])
    for name in names:
        write(yard.config(f"bus/{name}"), yard.config(f"bus/{name}").read_text().split("[[modbus]]")[0])
    Path("map_gone.toml").unlink()
    yard.wire_map("readdressed", Device().place, FLOW + LIMIT)
    yard.wire_map("renumbered", devices["renumbered"].place, FLOW + LIMIT.replace("2", "3"))
    yard.wire_map("moved", devices["moved"].place, FLOW + LIMIT + BLIND, gateway="heir")
    yard.must("deploy --grid cluster/grid --yes")
    yard.must("release inverter/moved")
    sleep(5)
    moved = now()
    yard.network.isolate(["bus/no_keeper"])
    yard.start(*crashed)
    sleep(8)
    yard.kill("bus/twice")
    yard.start("bus/twice")
    sleep(8)
    for device in devices.values():
        device.is_on = True
    sleep(6)
    for name, device in devices.items():
        if name == "moved":
            yield "one that was released to another gateway is left to that", all(value == 2 for _, value in device.written(2, moved)), device.written(2, moved)
        else:
            yield f"{name} has its fail-safe", device.registers[2] == 1, [value for _, value in device.written(2)]
    for device in devices.values():
        device.registers[2] = 7
    done = now()
    yard.kill("bus/plain")
    yard.start("bus/plain")
    sleep(6)
    again = [name for name, device in devices.items() if name != "moved" and device.written(2, done)]
    yield "each is then left alone", not again, again


COMMANDED = """fact wanted(inverter; n: number) at inverter.
output close(inverter; n: number) at inverter hold.
close(I, N) if wanted(I, N).
"""
CLOSE = FLOW + "[output.close]\naddress = 2\n" + BLIND


class Fatal(Device):
    """The gateway that it names dies as the next write arrives."""

    def __init__(self, yard: Yard) -> None:
        super().__init__()
        self.yard, self.victim = yard, ""

    def write(self, address: int, words: Sequence[int]) -> None:
        victim, self.victim = self.victim, ""
        if victim:
            self.yard.send(signal.SIGKILL, victim)
        super().write(address, words)


def commands(poletop: str, keepers_restart: bool = False) -> Findings:
    """Commands are 1, 2, 3 and so on. Each is sent at most once, and one that is not sent is named by `status`."""
    disks = ("same", "empty", "old")
    names = [f"{fate}_{disk}" for fate in ("dies", "cut", "later", "meanwhile", "first") for disk in disks]
    yard = Yard(poletop, names)
    devices = {name: Fatal(yard) for name in names}
    for name, device in devices.items():
        yard.wire_map(name, device.place, CLOSE)
    yard.up(COMMANDED)

    def give(number: int, *fates: str) -> None:
        write("wanted.csv", "inverter,n", *(f"{name},{number}" for name in names if name.startswith(fates or "")))
        yard.must("put wanted --from wanted.csv --timeout 30s")

    def sent(name: str) -> list[int]:
        return [value for _, value in devices[name].written(2)]

    give(1, "dies", "cut", "later", "meanwhile")
    yield "a first command is sent", until(lambda: all(sent(name) for name in names if "first" not in name), 15), ""
    sleep(2)
    old = {name: yard.copy_disk(f"bus/{name}") for name in names}
    for name in names:
        devices[name].victim = f"bus/{name}" * name.startswith(("dies", "cut", "first"))
    give(2, "dies", "later", "meanwhile", "first")
    give(2, "cut")
    sleep(3)
    yard.kill(*(f"bus/{name}" for name in names))
    give(3, "meanwhile")
    for name in names:
        if name.endswith("empty"):
            yard.wipe(f"bus/{name}")
        elif name.endswith("old"):
            old[name]()
    if keepers_restart:
        yard.kill(*yard.controllers)
        yard.start(*yard.controllers)
    yard.network.cut([f"bus/{name}" for name in names if name.startswith("cut")], list(KEEPERS))
    yard.start(*(f"bus/{name}" for name in names))
    sleep(12)
    yard.network.heal()
    status = yard.must("status")
    for name in names:
        standing = 3 if name.startswith("meanwhile") else 2
        yield f"{name}: at most once, and named if withheld", len(set(sent(name))) == len(sent(name)) and (standing in sent(name) or f'inverter/{name} ' in status), f"{sent(name)}, named: {name in status}"
    give(4)
    until(lambda: all(4 in sent(name) for name in names), 10)
    sleep(3)
    wrong = {name: sent(name) for name in names if sent(name).count(4) != 1}
    yield "the next command is sent, once", not wrong, wrong
    status = yard.must("status")
    yield "and nothing is named any more", not any(name in status for name in names), status[-600:]


def withheld(poletop: str) -> Findings:
    """Each gateway dies as command 1 arrives, so that is withheld. An operator answers, in one way or another."""
    names = ("sent", "sent_twice", "sent_then_crash", "sent_then_wiped", "sent_and_dies", "sent_while_down", "dismissed", "dismissed_then_wiped", "overtaken")
    yard = Yard(poletop, names)
    devices = {name: Fatal(yard) for name in names}
    for name, device in devices.items():
        yard.wire_map(name, device.place, CLOSE)
        device.victim = f"bus/{name}"
    yard.up(COMMANDED)
    sleep(5)

    def restart(name: str, is_wiped: bool = False) -> None:
        sleep(2)
        yard.kill(f"bus/{name}")
        yard.wipe(*[f"bus/{name}"] * is_wiped)
        yard.start(f"bus/{name}")
        sleep(6)

    def play(name: str) -> list[int]:
        yard.must(f"put wanted inverter={name} n=1")
        needs(lambda: devices[name].writes, "the command")
        restart(name)
        needs(lambda: f"inverter/{name} " in yard.must("status"), "the alarm")
        devices[name].victim = f"bus/{name}" * (name == "sent_and_dies")
        yard.send(signal.SIGKILL, *[f"bus/{name}"] * (name in ("sent_while_down", "overtaken")))
        line = f"command {'dismiss' if 'dismissed' in name else 'send'} inverter/{name} close"
        each({str(n): partial(yard.run, line) for n in range(1 + (name == "sent_twice"))})
        if name == "overtaken":
            yard.must(f"put wanted inverter={name} n=2")
        sleep(1)
        if name not in ("sent", "sent_twice", "dismissed"):
            restart(name, "wiped" in name)
        restart(name)
        return [value for _, value in devices[name].written(2)]

    for name, sent in each({name: partial(play, name) for name in names}).items():
        is_named = f"inverter/{name} " in yard.must("status")
        wanted = [1] if "dismissed" in name else [1, 2] if name == "overtaken" else [1, 1]
        is_right = sent == wanted or (sent == [1] and is_named)
        yield f"{name}: it is sent as often as asked, or is named", is_right and (not is_named or "wiped" in name or name in ("sent_and_dies", "overtaken")), f"{sent}, named: {is_named}"


def moved_switches(poletop: str) -> Findings:
    """Each switch has had command 1, and moves. At its new gateway it is the same, or is replaced by one at another address."""
    names = [f"{holder}_{switch}" for holder in ("lets_go", "released", "full") for switch in ("same", "replaced", "later")]
    yard = Yard(poletop, [*names, *(f"{name}_heir" for name in names)])
    old, new = ({name: Device() for name in names} for _ in range(2))
    for name in names:
        yard.wire_map(name, old[name].place, CLOSE)
        yard.wire_map(name, new[name].place if "replaced" in name else old[name].place, CLOSE, gateway=f"{name}_heir")
    full = [f"bus/{name}" for name in names if "full" in name]
    yard.limit_disks(*full)
    yard.up(COMMANDED)
    sleep(5)
    for gateway in full:
        yard.disk(gateway).fill()
    write("wanted.csv", "inverter,n", *(f"{name},1" for name in names))
    yard.must("put wanted --from wanted.csv")
    yield "a command is sent, even with a full disk", until(lambda: all(it.writes for it in old.values()), 5), [name for name in names if not old[name].writes]
    yard.kill(*full, *(f"bus/{name}" for name in names if "released" in name))
    yard.start(*full)
    sleep(5)
    yard.free_disks()
    yard.kill(*(f"bus/{name}_heir" for name in names if "later" in name))
    yard.init(inverter=["id,bus", *(f"{name},{name}_heir" for name in names)], lamp=["id,bus,inverter", f"{names[0]},hub,{names[0]}"])
    yard.must("deploy --grid cluster/grid --yes")
    yard.must("release " + " ".join(f"inverter/{name}" for name in names if "released" in name))
    sleep(6)
    for name in (name for name in names if "later" in name):
        yard.wire_map(name, new[name].place, CLOSE, gateway=f"{name}_heir")
        yard.start(f"bus/{name}_heir")
    sleep(10)
    status = yard.must("status")
    for name in names:
        counts, is_named = (len(old[name].writes), len(new[name].writes)), f"inverter/{name} " in status
        is_right = counts == (1, 0) if "same" in name else counts == (1, 1) or (counts == (1, 0) and is_named)
        yield f"{name}: no switch has it twice, and a new one has it or is named", is_right, f"{counts}, named: {is_named}"


CASES: dict[str, Case] = {
    "writing_reboots": reboots, "writing_silences": silences, "writing_switches": switches, "writing_slow_switching": slow_switching,
    "writing_stepping": stepping, **{f"writing_{because}": partial(no_longer_written, because=because) for because in ("moved", "dropped", "held")},
    "writing_withheld": withheld, "writing_moved_switches": moved_switches, "writing_removals": removals, "writing_commands": commands, "writing_commands_blackout": partial(commands, keepers_restart=True),
}
