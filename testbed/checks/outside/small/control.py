"""Cases for control and saving. Each yields a promise, what was checked, whether it was kept, and what was seen."""
import itertools
import json
import math
import os
import random
import shutil
import signal
import socket
import ssl
import subprocess
import time
from fractions import Fraction
from pathlib import Path
from time import sleep

from rig.cluster import KEEPERS, PORT
from rig.files import write
from rig.links import heal
from rig.waiting import now, until

from .setting import POLES, Equipment, Small, needs, packet_rate, shell

HEAD = """table unit(id; controller) at controller.
input v(unit; x: number) at unit.
output o(unit; n: number) at unit.
failsafe o(U, -1) if unit(U, _).
"""
FACT = HEAD + """fact k(unit; n: number) at unit.
o(U, N) if v(U, _), k(U, N).
o(U, 0) if v(U, _), not k(U, _).
"""
PEAK = HEAD + """peak(max X) if v(_, X).
o(U, 0) if unit(U, _), peak(X), X > 1.05.
o(U, X) if unit(U, _), peak(X), X <= 1.05.
"""
ABROAD = ("q1", "q2", "q3")


def units(*homes):
    return ["id,controller", *(f"u{n + 1},{home}" for n, home in enumerate(homes))]


def reading(unit, x):
    return {(f"unit/{unit}", "v"): {"x": x}}


def equip(c, x=0):
    """Waits until every unit has a computed value."""
    devices = [Equipment(c, unit, reading(unit, x)) for unit in c.gateways]
    needs(lambda: all(device.writes and device.writes[-1]["source"] == "rule" for device in devices), "control")
    return devices


def traffic(poletop):
    c = Small(poletop, PEAK, unit=units(*POLES * 2)).up()
    devices, rates = equip(c, 1), {}
    for hertz in (0, 5, 50, 200):
        for unit, device in zip(c.gateways, devices) if hertz else ():
            device.period, device.readings = 1 / hertz, lambda unit=unit: reading(unit, round(random.uniform(0.9, 1.07), 4))
        sleep(3)
        rates[hertz] = packet_rate(5)
    yield "P20", "four times the oscillation is under 1.5 times the traffic", rates[200] < 1.5 * rates[50], f"packets a second, by Hz: {rates}"
    for unit, device in zip(c.gateways, devices):
        device.period, device.readings = 0.2, reading(unit, 1)
    for fault in (_starve, _narrow):
        sleep(5)
        before = packet_rate(3)
        fault(c)
        sleep(2)
        after = packet_rate(2)
        yield "P22", f"traffic is back 2 s after {fault.__doc__}", after < 1.5 * before, f"{before} packets a second, then {after}"
        sleep(1)
        yield "P22", f"control is back 5 s after {fault.__doc__}", all(it.value == 1 for it in devices), [it.value for it in devices]


def _starve(c):
    """an overload"""
    for _ in range(10):
        c.send(signal.SIGSTOP, *c.controllers)
        sleep(1)
        c.send(signal.SIGCONT, *c.controllers)
        sleep(0.002)


def _narrow(_):
    """a queue"""
    shell("tc qdisc add dev lo root tbf rate 40kbit burst 2000 latency 3s")
    sleep(10)
    shell("tc qdisc del dev lo root")


def calendars(poletop):
    shell(f"cc -shared -fPIC -o calendar.so {Path(__file__).with_name('calendar.c')} -ldl")
    c = Small(poletop, HEAD + "fact k(unit; n: number) at unit.\nhot(U) if v(U, X), X > 0.\nlate(U) if hot(U) for 3 s.\no(U, 9) if late(U).\n"
                "o(U, N) if k(U, N), v(U, _), not late(U).\no(U, 0) if v(U, _), not k(U, _), not late(U).", unit=units("p1"))
    jumping = ["env", f"LD_PRELOAD={os.path.abspath('calendar.so')}"]
    c.wrappers = dict.fromkeys(c.controllers + c.gateways, jumping)
    years = {subprocess.check_output([*jumping, "date", "+%Y"]) for _ in range(30)}
    needs(lambda: len(years) > 2, "calendars jump")
    [device] = equip(c.up())

    def seconds_until(value):
        began = now()
        until(lambda: device.value == value, 15)
        return round(now() - began, 2)

    since = len(device.writes)
    c.must("put k unit=u1 n=5 --for 8s")
    took = seconds_until(5) + seconds_until(0)
    yield "P21", "a fact lasts for its lifetime", 7.5 < took < 10, took
    device.readings = reading("u1", 1)
    yield "P21", "a timer ends in time", 3 <= (took := seconds_until(9)) < 4, took
    c.kill("p1")
    sleep(6)
    yield "P21", "no lease lapses, even in a failover", all(it["source"] == "rule" for it in device.writes[since:]), device.writes[-1]
    device.readings = {}
    yield "P21", "a silent sensor fails safe in 2 s", (took := seconds_until(-1)) < 2.25, took
    c.kill("u1", *KEEPERS)
    device.readings = reading("u1", 0)
    c.start("u1", *KEEPERS)
    seconds_until(0)
    versions = [it["version"] for it in device.writes if it["version"]]
    yield "P21", "versions rise through a restart", device.value == 0 and versions == sorted(versions), versions


def _formula(rng, depth):
    """Gives its text, and a function of X and Y. Every value stays under 10^9, and no divisor is under 1 in size."""
    def cut(x):
        return Fraction(math.trunc(x * 10**6), 10**6)
    if depth == 0:
        number = f"{rng.uniform(0, 9):.6f}"
        return rng.choice([("X", lambda x, y: x), ("Y", lambda x, y: y), (number, lambda x, y: Fraction(number))])
    (a, f), (b, g) = _formula(rng, depth - 1), _formula(rng, depth - 1)
    text, function = rng.choice([
        (f"({a} + {b})", lambda p, q: p + q), (f"({a} - {b})", lambda p, q: p - q), (f"({a} * {b})", lambda p, q: cut(p * q)),
        (f"({a} / (-1 - abs({b})))", lambda p, q: cut(p / (-1 - abs(q)))), (f"mod({a}, 1 + abs({b}))", lambda p, q: p % (1 + abs(q))),
        (f"mod({a}, -1 - abs({b}))", lambda p, q: p % (-1 - abs(q))), (f"min({a}, {b})", min), (f"max({a}, {b})", max),
        (f"clamp({a}, {b}, 3)", lambda p, q: min(max(p, q), 3)), (f"floor({a})", lambda p, _: math.floor(p)),
        (f"sqrt(abs({a}))", lambda p, _: Fraction(math.isqrt(int(abs(p) * 10**12)), 10**6))])
    return text, lambda x, y: Fraction(function(f(x, y), g(x, y)))


def arithmetic(poletop):
    rng = random.Random(23)
    formulas = {f"o{n}": _formula(rng, 3) for n in range(40)}
    rules = [f"output {name}(unit; n: number) at unit.\nfailsafe {name}(U, -1) if unit(U, _).\n{name}(U, {text}) if v(U, X), mean(Y)."
             for name, (text, _) in formulas.items()]
    c = Small(poletop, "\n".join([*HEAD.splitlines()[:2], "mean(avg X) if v(_, X).", *rules]), unit=units(*POLES)).up()
    devices = equip(c)
    for _ in range(6):
        xs = {unit: f"{rng.uniform(-9, 9):.6f}" for unit in c.gateways}
        for unit, device in zip(c.gateways, devices):
            device.readings = reading(unit, float(xs[unit]))
        y = Fraction(math.trunc(sum(map(Fraction, xs.values())) / len(xs) * 10**6), 10**6)
        wanted = {(name, unit): function(Fraction(x), y) for name, (_, function) in formulas.items() for unit, x in xs.items()}
        write("readings/v.csv", "unit,x", *map(",".join, xs.items()))
        rows = [line.split(",") for line in c.must("eval first.rules --grid grid --readings readings").split()[1:]]
        sleep(5)
        held = {(it["output"], it["device"].split("/")[1]): Fraction(str(it["value"])) for device in devices for it in device.writes}
        for who, got in (("eval", {(name, unit): Fraction(value) for name, unit, value, _ in rows}), ("each device", held)):
            wrong = [key for key in wanted if got.get(key) != wanted[key]]
            yield "P23", f"{who} agrees with exact fractions", not wrong, f"{len(wanted)} values, wrong: {wrong[:3]}"


def deploys(poletop):
    c = Small(poletop, FACT, unit=units("p1")).up()
    [device] = equip(c)
    c.must("put k unit=u1 n=7")
    write("plain.rules", HEAD, "o(U, 3) if v(U, _).")
    write("double.rules", FACT.replace("o(U, N)", "o(U, 2 * N)"))
    for line, value in (("deploy double.rules", 14), ("deploy plain.rules", 3), ("rollback", 14), ("rollback 1", 7)):
        c.must(line + " --yes")
        yield "P32", "a fact outlasts deploys and rollbacks", until(lambda: device.value == value, 5), f"{line}: {device.value}"

    write("other.rules", FACT.replace(" o(", " w(").replace("\no(", "\nw("))
    shutil.copytree("cluster/grid", "weak")
    head, *rows = Path("weak/controller.csv").read_text().split()
    write("weak/controller.csv", head + ",cores", *(row + ",0.000001" for row in rows))
    flags = ("--yes", "--insist", "--leave o=unwritten")
    for line, flag in (("deploy double.rules", flags[0]), ("deploy double.rules --grid weak", flags[1]), ("deploy other.rules", flags[2])):
        sleep(3)
        before, others = c.must("history"), " ".join(it for it in flags if it != flag and (it != flags[2] or "other" in line))
        done = c.run(f"{line} {others}")
        is_stopped = done.returncode == 1 and flag.split()[0] in done.stderr and len(c.must("history").splitlines()) == len(before.splitlines())
        yield "P41", f"only {flag.split()[0]} lets its change through", is_stopped and not c.run(f"{line} {others} {flag}").returncode, done.stderr[-150:]


def overdue(poletop):
    c = Small(poletop, FACT, ABROAD, unit=units("p1", "q1")).up()
    devices = equip(c)
    for n, (unit, far) in enumerate(((0, POLES[:1]), (0, POLES), (1, ABROAD)), 1):
        c.cut(KEEPERS, far)
        sleep(1)
        c.must(f"put k unit={c.gateways[unit]} n={n}")
        sleep(10.5)
        has_it, status = devices[unit].value == n, c.run("status").stdout
        yield "P42", "a site has its revision, or is OVERDUE", has_it or "OVERDUE" in status, f"{far} cut off, has it: {has_it}"
        heal()
        yield "P42", "OVERDUE ends after healing", until(lambda: devices[unit].value == n and "OVERDUE" not in c.run("status").stdout, 15), far


def _lose_disks(poletop, is_empty=False, are_poles_off=False):
    c = Small(poletop, FACT, ABROAD, unit=units("q1")).up()
    [device] = equip(c)
    c.must("put k unit=u1 n=1")
    c.kill(*KEEPERS)
    c.take_image(*KEEPERS)
    c.start(*KEEPERS)
    for n in (2, 3):
        c.must(f"put k unit=u1 n={n}")
    needs(lambda: device.value == 3, "the last fact")
    off = ABROAD if are_poles_off else ()
    c.kill(*KEEPERS, *off)
    c.wipe(*KEEPERS) if is_empty else c.restore_image(*KEEPERS)
    c.start(*KEEPERS)
    outcomes = [c.run(f"put k unit=u1 n={n}").returncode for n in (7, 8)]
    c.start(*off)
    yield "P35", "the keepers say that changes were lost", until(lambda: "LOST" in c.run("status").stdout, 20), f"puts ended with {outcomes}"
    refused = c.run("put k unit=u1 n=9").returncode
    sleep(4)
    values = {it["value"] for it in device.writes}
    yield "P35", "they then take no fact, and publish nothing", refused == 1 and not values & {7, 8, 9}, values


def old_disks(poletop):
    return _lose_disks(poletop)


def empty_disks(poletop):
    return _lose_disks(poletop, is_empty=True)


def old_disks_with_poles_off(poletop):
    return _lose_disks(poletop, are_poles_off=True)


def rates(poletop):
    c = Small(poletop, HEAD + """state r(unit; x: 0..12 starts 0) at unit kept.
        rate r(U, 1) if unit(U, _), v("u2", X), X = 1.
        rate r(U, 7 * X) if unit(U, _), v("u2", X), abs(X) = 2.
        o(U, X) if r(U, X).""", unit=units("p1", "p2")).up()
    ramp, sensor = equip(c)
    for how, victims in (("paused", c.controllers), ("paused", ["u1"]), ("killed", ["u2"]), ("killed", c.controllers)):
        sensor.readings = reading("u2", -2)
        needs(lambda: ramp.value == 0, "the ramp at 0")
        sensor.readings, began = reading("u2", 1), now()
        sleep(3)
        c.send(signal.SIGSTOP, *victims) if how == "paused" else c.kill(*victims)
        sensor.readings, most = reading("u2", 0), now() - began + 2
        sleep(6)
        c.send(signal.SIGCONT, *victims) if how == "paused" else c.start(*victims)
        sleep(8)
        yield "P47", "a rate ends 2 s after its reading", 0 < ramp.value <= most, f"{len(victims)} {how}: {ramp.value} of at most {most:.2f}"
    sensor.readings = reading("u2", 2)
    sleep(4)
    values = [it["value"] for it in ramp.writes if it["source"] == "rule"]
    yield "P47", "a state stays within its range", (min(values), max(values)) == (0, 12), (min(values), max(values))


def clocks(poletop):
    c = Small(poletop, HEAD + "input clock(unit; day: number, hour: number) at unit.\no(U, D * 24 + H) if clock(U, D, H).", unit=units("p1", "p2"))
    for unit, lines in (("u1", "trust_clock = false"), ("u2", 'trust_clock = true\ntime_zone = "CST6"')):
        path = c.folder(unit) / "gateway.toml"
        write(path, lines, path.read_text())
    doubter, truster = (Equipment(c, unit, reading(unit, 0)) for unit in c.up().gateways)
    sleep(12)
    yield "P48", "a distrusted calendar is missing", {it["value"] for it in doubter.writes} == {-1}, doubter.value
    yield "P48", "a trusted one is right", abs(truster.value + 6 - time.time() / 3600) < 3 / 3600, truster.value


def strangers(poletop):
    c = Small(poletop, FACT, unit=units("p1")).up()
    equip(c)
    c.must("init grid --out theirs")
    for profile, is_ours in (("cluster", True), ("theirs", False), (None, False)):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        if profile:
            context.load_cert_chain(f"{profile}/operators/administer.toml")
        try:
            with context.wrap_socket(socket.create_connection(("127.0.0.1", PORT), 5)) as link:
                link.sendall(b"GET /v1/status HTTP/1.1\r\nHost: keeper\r\n\r\n")
                answer = link.recv(12)
        except OSError as error:
            answer = error
        yield "P53", "the API answers only its own authority's operators", (answer == b"HTTP/1.1 200") == is_ours, f"{profile}: {answer}"


def reasons(poletop):
    c = Small(poletop, PEAK, unit=units(*POLES)).up()
    devices, xs = equip(c, 1), (0.911111, 1.023456, 0.933333)
    for unit, device, x in zip(c.gateways, devices, xs):
        device.readings = reading(unit, x)
    sleep(5)
    for unit in c.gateways:
        said = c.run(f"why {unit}").stdout
        yield "P55", "why gives the value, and the reading behind it", f"o of {unit} is {xs[1]}" in said and f"x = {xs[1]}" in said, said[:60]
    devices[2].readings = {}
    sleep(4)
    yield "P55", "why names a silent sensor", "v of u3" in (said := c.run("why u1").stdout) and "missing" in said, said[:200]


def slow_client(poletop):
    outputs = [f"output o{n}(unit; n: number) at unit.\nfailsafe o{n}(U, -1) if unit(U, _).\no{n}(U, X) if v(U, X)." for n in range(40)]
    c = Small(poletop, "\n".join([*HEAD.splitlines()[:2], *outputs]), unit=units("p1")).up()
    [device] = equip(c)
    sleepers = [socket.socket(socket.AF_UNIX) for _ in range(5)]
    for sleeper in sleepers:
        sleeper.connect(device.path)
        sleeper.sendall(b'{"type":"watch"}\n')
    since, sent, turns = len(device.writes), {}, itertools.count(1)

    def next_reading():
        x = (-1) ** (turn := next(turns)) * turn
        sent[x] = now()
        return reading("u1", x)

    device.readings = next_reading
    sleep(20)
    writes = device.writes[since:]
    unread, heard = len(sleepers[0].recv(1 << 24, socket.MSG_PEEK)), len(json.dumps(writes))
    needs(lambda: unread < heard / 2, "a full socket")
    gap = max(b["at"] - a["at"] for a, b in itertools.pairwise([*writes, {"at": now()}]))
    yield "P65", "clients that do not read hold up nobody", gap < 1 and all(it["source"] == "rule" for it in writes), f"longest gap {gap:.2f} s"


def orphans(poletop):
    own = "output own(unit; n: number) at unit.\nfailsafe own(U, -1) if unit(U, _).\nown(U, X) if v(U, X)."
    c = Small(poletop, PEAK + own, ABROAD, unit=units(*POLES, *ABROAD)).up()
    devices = equip(c, 1)
    sleep(5)
    since = now()
    c.cut(c.controllers, c.controllers)
    sleep(5)
    for unit, device in zip(c.gateways, devices):
        device.readings = reading(unit, 0.5)
    sleep(3)
    values = {name: [[it["value"] for it in device.writes if it["output"] == name and it["at"] > since] for device in devices] for name in ("o", "own")}
    needs(lambda: all(it[-1:] == [-1] for it in values["o"]), "the cut")
    yield "P70", "what needs nothing from above is still served", all(it == [0.5] for it in values["own"]), values["own"]


def starts(poletop):
    c = Small(poletop, FACT, unit=units("p1")).up()
    [device] = equip(c)
    for down, most in (((), 3), (("p1",), 10), (("s1",), 10)):
        c.kill("u1", *down)
        sleep(3)
        c.start("u1")
        began = now()
        until(lambda: device.writes[-1]["at"] > began and device.value == 0, 15)
        yield "P77", f"a gateway controls within {most} s of its start", (took := now() - began) < most, f"{took:.2f} s, with {down} down"


CASES = [rates, traffic, overdue, calendars, arithmetic, deploys, old_disks, empty_disks, old_disks_with_poles_off, slow_client, starts, orphans,
         clocks, reasons, strangers]
