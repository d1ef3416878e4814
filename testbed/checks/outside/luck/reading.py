"""What equipment says is read rightly or not at all, and is never dated later than it was measured."""
import random
import signal
from collections.abc import Callable, Sequence
from functools import partial
from itertools import pairwise
from math import inf
from time import sleep

from rig.modbus import Device, Line, framed
from rig.sunspec import NO_I16, NO_U16

from .bench import Case, Findings, needs, now, until
from .sunspec import Inverter
from .yard import Yard, each, traces

# 40% over 1.08 pu, and otherwise 100%. The fail-safe is 0.
CURTAIL = """input voltage(bus; pu: number) at bus.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 0) if inverter(I, _).
limit(I, 5) if inverter(I, B), voltage(B, _).
limit(I, 2) if inverter(I, B), voltage(B, V), V > 1.08.
"""
HIGH = (1.1, 1.1, 1.1)
ZEROS, ZEROS_701 = dict.fromkeys(range(50), 0), dict.fromkeys(range(153), 0)
LOW, LOW_701 = dict.fromkeys((8, 9, 10), 2300), dict.fromkeys((14, 45, 68, 91), 2300)

# The model, the true voltages, and what it shows now and then.
GLITCHES: dict[str, tuple[int, Sequence[float], dict[int, int]]] = {
    "zeros": (103, HIGH, ZEROS),
    "zeros_running": (103, HIGH, ZEROS | {36: 4}),
    "zeros_one_phase": (101, HIGH[:1], ZEROS | {36: 7}),
    "zeros_701": (701, HIGH, ZEROS_701),
    "volts_zero": (103, HIGH, dict.fromkeys((8, 9, 10), 0)),
    "volts_zero_701": (701, HIGH, dict.fromkeys(LOW_701, 0)),
    "ones": (103, HIGH, dict.fromkeys(range(50), NO_U16)),
    "scale_small": (103, HIGH, {11: -2}),
    "scale_absent": (103, HIGH, {11: NO_I16}),
    "asleep": (103, HIGH, LOW | {36: 2}),
    "off": (103, HIGH, LOW | {36: 1}),
    "asleep_701": (701, HIGH, LOW_701 | {2: 1}),
    "off_701": (701, HIGH, LOW_701 | {1: 0, 2: 0}),
    "high_phase_zero": (103, (1, 1.1, 1), {9: 0}),
    "high_phase_absent": (103, (1, 1, 1.1), {10: NO_U16}),
    "high_phase_zero_701": (701, (1, 1.1, 1), {68: 0}),
    "high_phase_absent_701": (701, (1, 1, 1.1), {91: NO_U16}),
    "split_phase_zero": (102, (1, 1.1), {9: 0}),
}


def glitches(poletop: str) -> Findings:
    inverters = {name: Inverter(kind, pu) for name, (kind, pu, _) in GLITCHES.items()}
    misnamed = {f"nominal_{volts}": volts for volts in (400, 460, 480)}
    yard = Yard(poletop, [*inverters, *misnamed])
    for name, inverter in inverters.items():
        yard.wire_inverter(name, inverter)
    for name, volts in misnamed.items():
        inverters[name] = Inverter(103, HIGH)
        yard.wire_inverter(name, inverters[name], nominal_v=volts)
    yard.up(CURTAIL)
    needs(lambda: inverters["zeros"].percent() == 40, "a curtailment")
    sleep(3)
    seen = traces({name: inverter.percent for name, inverter in inverters.items()})
    for seconds in (0.3, 0.3, 0.7, 4):
        for name, (_, _, forced) in GLITCHES.items():
            inverters[name].forced = forced
        sleep(seconds)
        for inverter in inverters.values():
            inverter.forced = {}
        sleep(2.5)
    for name, trace in seen.items():
        levels = [percent for _, percent in trace]
        yield f"{name} is never lifted at 1.10 pu, and is controlled afterwards", max(levels) <= 40 and (name in misnamed or levels[-1] == 40), levels


class StandsByAtZero(Inverter):
    """It leaves its running state while its limit is 0."""

    def __init__(self, kind: int, idle: dict[int, int]) -> None:
        super().__init__(kind, HIGH)
        self.idle = idle

    def read(self, address: int, count: int) -> list[int]:
        self.forced = self.idle if self.percent() == 0 else {}
        return super().read(address, count)


def sound_inverters(poletop: str) -> Findings:
    """None of these is at fault, so each must be controlled by its highest phase."""
    kinds: dict[str, tuple[int, Sequence[float], dict[int, int], int]] = {
        "no_state": (103, HIGH, {36: NO_U16}, 40), "throttled": (103, HIGH, {36: 5}, 40), "throttled_701": (701, HIGH, {2: 4}, 40),
        "no_state_701": (701, HIGH, dict.fromkeys((1, 2, 3), NO_U16), 40),
        "single_with_zeros": (101, HIGH[:1], {9: 0, 10: 0}, 40), "split_with_zero": (102, (1, 1.1), {10: 0}, 40),
        "single_as_103": (103, HIGH[:1], {}, 40), "single_as_103_with_zeros": (103, HIGH[:1], {9: 0, 10: 0}, 40),
        "single_701_with_zeros": (701, HIGH[:1], {0: 0, 68: 0, 91: 0}, 40), "only_mean_701": (701, HIGH, dict.fromkeys((45, 68, 91), NO_U16), 40),
        "phase_c": (103, (0.97, 0.98, 1.109), {}, 40), "phase_b_701": (701, (0.97, 1.109, 0.98), {}, 40),
        "no_mean_701": (701, (0.97, 0.98, 1.109), {14: NO_U16}, 40), "sag": (103, (0.85, 0.85, 0.85), {}, 100), "swell": (103, (1.22, 1.2, 1.2), {}, 40),
        "no_power": (103, HIGH, {12: 0}, 40), "draws_power": (103, HIGH, {12: -20}, 40)}
    inverters = {name: Inverter(kind, pu) for name, (kind, pu, _, _) in kinds.items()}
    for name, (_, _, forced, _) in kinds.items():
        inverters[name].forced = forced
    ghosts = {"ghost_phase": Inverter(103, HIGH[:1]), "ghost_phase_101": Inverter(101, HIGH[:1]), "ghost_phase_701": Inverter(701, HIGH[:1])}
    for name, ghost in ghosts.items():  # Its unused phase picks up a few tenths of a volt, and later none.
        ghost.forced = {0: 0, 68: 3, 91: 0} if name.endswith("701") else {9: 3, 10: 0}
    inverters |= ghosts
    idlers = {"stands_by_at_zero": StandsByAtZero(103, {36: 8, 12: 0}), "stands_by_at_zero_701": StandsByAtZero(701, {2: 7, 8: 0})}
    yard = Yard(poletop, inverters | idlers)
    for name, inverter in (inverters | idlers).items():
        yard.wire_inverter(name, inverter)
    yard.up(CURTAIL)
    needs(lambda: inverters["throttled"].percent() == 40, "a curtailment")
    for idler in idlers.values():
        idler.frozen_at = now()
    for ghost in ghosts.values():
        ghost.forced = dict.fromkeys(ghost.forced, 0)
    sleep(4)
    for idler in idlers.values():
        idler.frozen_at = inf
    sleep(5)
    for name, inverter in (inverters | idlers).items():
        yield f"{name} is controlled", inverter.percent() == (kinds[name][3] if name in kinds else 40), inverter.percent()


class Stamping(Inverter):
    """Its power, in watts, is the time of the measurement."""

    def read(self, address: int, count: int) -> list[int]:
        self.measure()
        self.forced = {8 if self.kind == 701 else 12: stamp(self.measured)}
        return super().read(address, count)


class Meter(Device):
    """Its power is a stamp too. Its measurements, its sign of life and its limit are far apart."""

    MAP = """signs_of_life = [{ address = 100 }]
    [input.power]\nkw = { address = 0, scale = 0.001 }
    [input.level]\npu = { address = 1, scale = 0.001 }
    [output.limit]\naddress = 900"""

    def __init__(self) -> None:
        super().__init__()
        self.period, self.frozen_at, self.measured = 0.05, inf, 0.0
        self.pu: Sequence[float] = (1,)
        self.registers[900] = 5

    def read(self, address: int, count: int) -> list[int]:
        if (measured := min(now(), self.frozen_at) // self.period * self.period) > self.measured:
            self.measured = measured
            self.registers |= {0: stamp(measured), 100: stamp(measured), 1: round(self.pu[0] * 1000)}
        return super().read(address, count)

    def percent(self) -> float:
        return self.registers[900] * 20


ORIGIN = now()
STAMPS = """input power(inverter; kw: number) at inverter.
output limit(inverter; kw: number) at inverter.
output shown(lamp; n: number) at lamp.
failsafe limit(I, 0) if inverter(I, _).
failsafe shown(L, -1) if lamp(L, _, _).
shown(L, Kw) if lamp(L, _, I), power(I, Kw).
limit(I, 2 + {moving} * mod(Kw * 7, 1)) if power(I, Kw).
"""


def stamp(t: float) -> int:
    """In twentieths of a second, so that it stays within an inverter's rating."""
    return round((t - ORIGIN) * 20)


def slow_devices(poletop: str, moving: bool = False) -> Findings:
    """With no setting and on standard links. Those that are `too` slow need only be named, and never be dated too late."""
    paces: dict[str, tuple[float, Callable[[], float], Callable[[], float]]] = {
        "second": (1, float, float), "late": (0.05, lambda: 0.3, float), "lagging": (0.05, float, lambda: 0.3),
        "uneven": (0.05, lambda: random.uniform(0.05, 0.3), float), "half": (0.5, lambda: 0.1, float),
        "too_seldom": (3, float, float), "too_late": (0.05, float, lambda: 0.9)}
    devices: dict[str, Stamping | Meter] = {f"{pace}_{kind}": Stamping(kind) if kind else Meter() for pace in paces for kind in (0, 103, 701)}
    yard = Yard(poletop, devices, "standard")
    for name, device in devices.items():
        device.period, device.delay, device.lag = paces[name.rsplit("_", 1)[0]]
        if isinstance(device, Meter):
            yard.wire_map(name, device.place, Meter.MAP)
        else:
            yard.wire_inverter(name, device)
    yard.up(STAMPS.format(moving=int(moving)))
    needs(lambda: yard.lamps.of("lamp/half_0", "shown"), "a write")
    sleep(14)
    began, seen = now(), traces({name: device.percent for name, device in devices.items()})
    sleep(30)
    ended, status = now(), yard.must("status")
    whys = {name: yard.run(f"why inverter/{name}").stdout for name in devices if name.startswith("too")}
    for device in devices.values():
        device.frozen_at = now()
    sleep(5)
    for name, device in devices.items():
        writes = yard.lamps.of(f"lamp/{name}", "shown")
        age = max((it.expires - ORIGIN - it.value * 50 for it in writes if it.source == "rule" and it.expires), default=0)
        # A measurement is there to be read until the next, but it was taken at its start.
        yield f"{name}: no lease outlasts its measurement by 2 s", age <= 2 + 0.06, f"{age:.2f} s"
        drops = [percent for at, percent in seen[name] if at < ended and percent in (0, 100)]
        lapses = sum(began < it.at < ended and it.source != "rule" for it in writes)
        if name in whys:
            yield f"{name} is steady, or is named", not (drops or lapses) or (name in status and "slow" in whys[name] + status), f"{len(drops)} drops"
        else:
            yield f"{name} is controlled steadily", not drops and not lapses, f"{len(drops)} drops {set(drops)}, {lapses} at another pole"
            at, percent = seen[name][-1]
            yield f"{name} fails safe once frozen", percent == 0 and at - device.measured < 2.1 + 0.6 * (device.period < 1), f"{percent}% after {at - device.measured:.2f} s"


def slow_sensors(poletop: str, fault: str) -> Findings:
    """Each inverter is its own sensor, and is slow in a way of its own. It must follow its voltage with no fail-safe, though poles fail or facts change."""
    inverters = {name: Inverter(701 if name.endswith("701") else 103) for name in ("quick", "second", "wanders", "late", "late_701", "serial")}
    yard = Yard(poletop, inverters, "standard")
    delays = {name: 0.3 * name.startswith("late") for name in inverters}
    for name, inverter in inverters.items():
        inverter.period = 1 if name.startswith(("second", "wanders")) else 0.05
        inverter.delay = delays[name]
        yard.wire_inverter(name, inverter, Line({1: inverter}, 9600).place(1) if name.endswith("serial") else "")
    yard.up(CURTAIL + """fact cap(; kw: number) everywhere.\nlimit(I, Kw) if inverter(I, B), voltage(B, _), cap(Kw).
            output shown(lamp; n: number) at lamp.\nfailsafe shown(L, -1) if lamp(L, _, _).
            shown(L, V) if lamp(L, _, I), inverter(I, B), voltage(B, V).""")
    needs(lambda: inverters["quick"].writes, "a write")
    sleep(15)
    began, seen = now(), traces({name: inverter.percent for name, inverter in inverters.items()})
    waits: dict[str, list[float]] = {name: [] for name in inverters}
    for turn in range(14):
        stepped, wanted = now(), (40, 100)[turn % 2]
        for inverter in inverters.values():
            inverter.pu = (1, 1, 1) if turn % 2 else HIGH
        for _ in range(5):
            inverters["wanders"].offset = random.uniform(0, 0.2)
            sleep(random.uniform(0.8, 1))
            if fault == "saves":
                yard.must(f"put cap kw={random.randrange(6, 99)}")
        for name, trace in seen.items():
            waits[name].append(round(next((at - stepped for at, percent in trace if at > stepped and percent == wanted), 0 if trace[-1][1] == wanted else 99), 1))
        if fault == "poles":
            (yard.start if turn % 2 else yard.kill)("p1")
    for name, trace in seen.items():
        drops, lapses = sum(percent == 0 for _, percent in trace), sum(it.at > began and it.source != "rule" for it in yard.lamps.of(f"lamp/{name}", "shown"))
        yield f"{name} never fails safe", not drops and not lapses, f"{drops} drops, {lapses} at another pole"
        yield f"{name} holds no limit for over 2 s after its voltage has stepped", max(waits[name]) <= 2.05 + delays[name], waits[name]


TIMED = """input voltage(bus; pu: number) at bus.
input level(inverter; pu: number) at inverter.
output shown(lamp; n: number) at lamp take max.
failsafe shown(L, -1) if lamp(L, _, _).
shown(L, 0) if lamp(L, _, _).
shown(L, 1) if lamp(L, _, I), hot(I) for 2 s.
"""


def timers(poletop: str, is_sunspec: bool) -> Findings:
    """Spells of 1.7 s must not end a timer of 2 s, however the answers are held up. Long ones must, and not early."""
    paces = ("quick", "late", "lagging", "hiccups", "hiccups_after", "second", "paused", "serial")
    devices: dict[str, Inverter | Meter] = {name: Inverter() if is_sunspec else Meter() for name in paces}
    yard = Yard(poletop, devices)
    for name, device in devices.items():
        place = Line({1: device}).place(1) if name == "serial" else device.place
        if isinstance(device, Meter):
            yard.wire_map(name, place, Meter.MAP.split("[output")[0])
        else:
            yard.wire_inverter(name, device, place)
    devices["late"].delay = devices["lagging"].lag = lambda: 0.2
    devices["hiccups"].delay = devices["hiccups_after"].lag = lambda: random.choice([0] * 9 + [0.25, 0.5])
    devices["serial"].delay = lambda: random.choice([0] * 9 + [0.25])
    devices["second"].period = 1
    yard.up(TIMED + f"hot(I) if inverter(I, B), {'voltage(B, V)' if is_sunspec else 'level(I, V)'}, V > 1.05.")
    needs(lambda: yard.lamps.held("lamp/quick", "shown") == 0, "control")
    sleep(5)

    def play(name: str) -> list[tuple[float, float | None]]:
        spells, device = [], devices[name]
        for length in (1.7, 1.7, 5, 1.7, 1.7, 5, 1.7, 5, 1.7):
            if name == "paused":
                yard.send(signal.SIGSTOP, "bus/paused")
                sleep(0.6)
            device.read(40000, 1)  # It has measured up to now.
            rose, device.pu = now(), HIGH
            if name == "paused":
                yard.send(signal.SIGCONT, "bus/paused")
            sleep(length)
            device.read(40000, 1)
            device.pu = (1, 1, 1)
            sleep(2.5 + random.random())
            spells.append((length, next((round(it.at - rose, 2) for it in yard.lamps.of(f"lamp/{name}", "shown") if it.at > rose and it.value == 1), None)))
        return spells

    for name, spells in each({name: partial(play, name) for name in paces}).items():
        yield f"{name}: never early", all(took is None or (length > 2 and took >= 2) for length, took in spells), spells
        if not name.startswith("hiccups"):  # Those are at times too slow to be read without a break.
            yield f"{name}: ends in a long spell", all(took for length, took in spells if length > 2), ""


def noisy_lines(poletop: str) -> Findings:
    """A meter's two registers are read by requests of one length. On these lines one must never be taken for the other."""
    def now_and_then(spoil: Callable[[bytes], list[tuple[float, bytes]]]) -> Callable[[bytes], list[tuple[float, bytes]]]:
        return lambda frame: spoil(frame) if random.random() < 0.08 else [(0, frame)]

    noises: dict[str, Callable[[bytes], list[tuple[float, bytes]]]] = {
        "repeats": lambda it: [(0, it), (random.choice([0, 0.004, 0.02, 0.1, 0.19]), it)],
        "repeats_twice": lambda it: [(0, it), (0.01, it), (0.15, it)],
        "late": lambda it: [(random.uniform(0.1, 0.9), it)],
        "stray": lambda it: [(0, it[:1]), (random.choice([0, 0.02]), it)],
        "trailing": lambda it: [(0, it + it[:1])],
        "foreign": lambda it: [(0, framed(b"\x09" + it[1:-2])), (0.01, it)]}

    class Picky(Device):
        def answer(self, request: bytes) -> bytes:
            return super().answer(request) if request[4] == 1 else b""

    meters = {f"{name}_{kind.__name__.lower()}": kind() for name in noises for kind in (Device, Picky)}
    yard = Yard(poletop, meters)
    for name, meter in meters.items():
        meter.registers, meter.lag = {0: 1000, 500: 300}, lambda: random.choice([0.005] * 12 + [0.12, 0.22])
        line = Line({1: meter})
        line.noise = now_and_then(noises[name.rsplit("_", 1)[0]])
        yard.wire_map(name, line.place(1), "[input.pair]\nvolts = { address = 0 }\nwatts = { address = 500 }")
    yard.up("""input pair(inverter; volts: number, watts: number) at inverter.
            output shown(lamp; n: number) at lamp.
            failsafe shown(L, -1) if lamp(L, _, _).
            shown(L, V * 10000 + W) if lamp(L, _, I), pair(I, V, W).""")
    until(lambda: yard.lamps.writes, 20)
    seen = traces({name: partial(yard.lamps.held, f"lamp/{name}", "shown") for name in meters})
    sleep(75)
    for name in meters:
        values = [it.value for it in yard.lamps.of(f"lamp/{name}", "shown") if it.source == "rule"]
        trace = [*seen[name], (now(), None)]
        read = sum(after[0] - at for (at, value), after in pairwise(trace) if value == 10000300) / 75
        yield f"{name} is read, and never misread", set(values) == {10000300}, f"{[value for value in values if value != 10000300]}; read {read:.0%} of the time"


def equal_registers(poletop: str) -> Findings:
    """Meters that ignore wider reads, and whose registers are often both 0. Some answers come twice, and the next is then slow."""
    class Meter(Device):
        def __init__(self, slow: float, idles: str) -> None:
            super().__init__()
            self.slow, self.idles, self.owed = slow, idles, 0.0

        def read(self, address: int, count: int) -> list[int]:
            is_idle = address < 1000 if self.idles == "always" else now() % 4 < 2.5 or (self.idles == "first" and address == 0)
            return [0 if is_idle else address + 100 + int(now() * 5) % 50]

        def answer(self, request: bytes) -> bytes:
            owed, self.owed = self.owed, 0
            sleep(owed)
            return super().answer(request) if request[4] == 1 else b""

        def noise(self, frame: bytes) -> list[tuple[float, bytes]]:
            self.owed = self.slow * (random.random() < 0.06)
            return [(0, frame), (0.02, frame)][:1 + bool(self.owed)]

    meters = {f"{idles}_{round(slow * 1000)}": Meter(slow, idles) for idles in ("often", "first", "always") for slow in (0, 0.05, 0.15, 0.3, 0.6, 1.5)}
    yard = Yard(poletop, meters)
    for name, meter in meters.items():
        line = Line({1: meter})
        line.noise = meter.noise
        yard.wire_map(name, line.place(1), "[input.three]\na = { address = 0 }\nb = { address = 500 }\nc = { address = 1000 }")
    yard.up("""input three(inverter; a: number, b: number, c: number) at inverter.
            output shown(lamp; n: number) at lamp.
            failsafe shown(L, -1) if lamp(L, _, _).
            shown(L, floor(A / 100) * 10000 + floor(B / 100) * 100 + floor(C / 100)) if lamp(L, _, I), three(I, A, B, C).""")
    until(lambda: yard.lamps.writes, 20)
    sleep(10)
    seen = traces({name: partial(yard.lamps.held, f"lamp/{name}", "shown") for name in meters})
    sleep(150)
    possible = {a + b + c for a in (0, 10000) for b in (0, 600) for c in (0, 11)}
    for name, meter in meters.items():
        wrong = [it.value for it in yard.lamps.of(f"lamp/{name}", "shown") if it.source == "rule" and it.value not in possible]
        read = sum(after[0] - at for (at, value), after in pairwise([*seen[name], (now(), None)]) if value != -1) / 150
        yield f"{name} is never misread, and on a sound line always read", not wrong and (meter.slow > 0 or read > 0.99), f"{wrong}; read {read:.0%} of the time"


CASES: dict[str, Case] = {
    "reading_glitches": glitches, "reading_sound": sound_inverters,
    "reading_slow": slow_devices, "reading_slow_moving": partial(slow_devices, moving=True),
    "reading_timers_sunspec": partial(timers, is_sunspec=True), "reading_timers_map": partial(timers, is_sunspec=False),
    **{f"reading_sensors_{fault}": partial(slow_sensors, fault=fault) for fault in ("calm", "poles", "saves")},
    "reading_noisy_lines": noisy_lines, "reading_equal_registers": equal_registers,
}
