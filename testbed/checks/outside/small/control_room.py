"""Cases for the historian, the alarms, SCADA and the console. They yield as those of `control` do."""
import csv
import http.client
import json
import random
import re
import signal
import socket
import struct
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta, timezone
from pathlib import Path
from time import sleep

from rig.cluster import KEEPERS
from rig.files import write
from rig.links import drop, heal
from rig.waiting import background, now, until

from .control import FACT, equip, units
from .setting import POLES, Equipment, Small, needs, shell

PROGRAM = """table feeder(id; controller) at controller.
table bus(id; feeder, controller) at controller.
table inverter(id; bus, rated_kw: number) at bus.
input voltage(bus; pu: number) at bus.
input power(inverter; kw: number) at inverter optional.
output limit(inverter; kw: number) at inverter.
failsafe limit(I, 0) if inverter(I, _, _).
limit(I, Rated) if inverter(I, B, Rated), voltage(B, _).
alarm bright(inverter, kw: number) at inverter.
bright(I, Kw) if power(I, Kw), Kw > 9000.
"""


class Room(Small):
    """Three feeders, each with a bus and an inverter, and a historian."""

    def __init__(self, poletop):
        super().__init__(poletop, PROGRAM, bus=["id,feeder,controller", *(f"b{n},f{n},p{n}" for n in (1, 2, 3))],
                         feeder=["id,controller", *(f"f{n},s{n}" for n in (1, 2, 3))],
                         inverter=["id,bus,rated_kw", *(f"i{n},b{n},3600" for n in (1, 2, 3))])
        self.up()
        self.buses = {n: Equipment(self, f"b{n}", self.readings(n)) for n in (1, 2, 3)}
        needs(lambda: all(bus.value == 3600 for bus in self.buses.values()), "control")
        self.start_historian()

    @staticmethod
    def readings(n, pu=1, kw=0):
        return {(f"inverter/i{n}", "power"): {"kw": kw}} | ({(f"bus/b{n}", "voltage"): {"pu": pu}} if pu else {})

    def set(self, n, **values):
        self.buses[n].readings = self.readings(n, **values)

    def start_historian(self):
        self.attend("historian", "historian history --period 2s --look 1s")

    def alarm(self, words):
        return next((it for it in json.loads(self.must("alarms --json"))["alarms"] if re.search(words, it["message"])), None)


def energy(poletop):
    c, seen, torn = Room(poletop), set(), set()

    def read_files():
        while True:
            for path in Path("history").glob("**/*.parquet"):
                content = path.read_bytes()
                (seen if content[:4] == content[-4:] == b"PAR1" else torn).add(path)
            sleep(0.01)

    background(read_files)
    sleep(6)
    for n in c.buses:
        c.set(n, kw=3600)  # A kWh a second.
    began = now()
    for victims in (KEEPERS, POLES, c.controllers):
        c.kill(*victims)
        sleep(7)
        c.start(*victims)
        sleep(3)
    drop("ip protocol udp")
    sleep(7)
    heal()
    for _ in range(12):
        sleep(random.uniform(0.1, 2.5))
        c.kill("historian")
        c.start_historian()
    c.kill("b3")
    sleep(6)
    c.start("b3")
    sleep(6)
    for n in c.buses:
        c.set(n)
    made = now() - began

    def reported():
        return {row[1]: float(row[2]) for row in list(csv.reader(c.must("report --from 2020-01-01 --by customer --csv").splitlines()))[1:]}

    sleep(8)
    until(lambda: min(reported()["i1"], reported()["i2"]) > made - 0.5, 30)
    kwh = reported()
    yield "P56", "no energy is lost, or counted twice", all(abs(kwh[it] - made) < 0.5 for it in ("i1", "i2")), f"{kwh} of {made:.2f} kWh"
    yield "P56", "a dead gateway's time is left out", kwh["i3"] < made - 5.5, kwh["i3"]
    yield "P57", "a file is whole or absent", seen and not torn, f"{len(seen)} files, torn: {torn}"


def alarms(poletop):
    c = Room(poletop)

    def is_raised(words, seconds=12):
        return "P58", "a trouble raises its alarm", until(lambda: c.alarm(words), seconds), words

    c.set(1, pu=0.9)
    c.set(2, pu=1.08, kw=9999)
    c.kill("p2", "b3")
    yield from map(is_raised, ("b1.*0.9", "bright", "Controller p2", "Gateway bus/b3"))
    yield is_raised("b2.*1.08", 30)
    yield is_raised("i2.* limit|limit.*i2", 30)
    c.set(1, pu=None)
    yield is_raised("fail-safe on feeder f1")
    sleep(4)
    yield "P58", "an alarm stays while its reading is missing", (low := c.alarm("b1.*0.9")) and not low["cleared_ms"], low
    c.set(1)
    until(lambda: (c.alarm("b1.*0.9") or {}).get("cleared_ms"), 12)
    yield "P58", "a cleared alarm stays until acknowledged", (low := c.alarm("b1.*0.9")) and low["cleared_ms"], low
    yield "P59", "view cannot acknowledge", c.run(f"alarms --ack {low['id']}", "view").returncode and c.alarm("b1.*0.9"), ""
    for words in ("b1.*0.9", "bright", "Controller p2"):
        done = c.run(f"alarms --ack {c.alarm(words)['id']}", "operate")
        c.kill("historian")
        c.start_historian()
        alarm = c.alarm(words)
        is_kept = alarm is None if "b1" in words else alarm and alarm["acknowledged_by"]
        yield "P59", "an acknowledgement outlasts a kill", done.returncode == 0 and is_kept, alarm
    c.send(signal.SIGSTOP, *KEEPERS)
    yield is_raised("keepers cannot save", 30)


def gateway_and_pole_die(poletop):
    c = Room(poletop)
    c.kill("p3", "b3")
    sleep(20)
    messages = [it["message"] for it in json.loads(c.must("alarms --json"))["alarms"]]
    yield "P58", "a gateway that dies with its pole raises its alarm", c.alarm("Gateway bus/b3"), messages


def damaged_file(poletop):
    c = Room(poletop)
    sleep(12)
    for path in Path("history/devices").glob("*/*.parquet"):
        content = bytearray(path.read_bytes())
        content[len(content) // 2] ^= 1
        path.write_bytes(content)
    for seconds in range(3, 10):
        c.run(f"why i1 --at {(datetime.now(timezone.utc) - timedelta(seconds=seconds)).isoformat()}")
    yield "P58", "a damaged file raises its alarm, once it is read", until(lambda: c.alarm("damaged"), 12), ""
    c.kill("historian")
    c.start_historian()
    sleep(8)
    yield "P58", "a restart does not clear it", (alarm := c.alarm("damaged")) and not alarm["cleared_ms"], alarm


def frames(poletop):
    c = Small(poletop, FACT, unit=units("p1")).up()
    equip(c)
    write("points.toml", 'modbus = { listen = "127.0.0.1:5020", masters = ["127.0.0.1"] }', 'iec104 = { listen = "127.0.0.1:2404" }',
          'command = [{ name = "k", fact = "k", row = { unit = "u1" }, column = "n", range = [1, 5], modbus = 0, ioa = 1 }]')
    c.attend("scada", "scada points.toml", lines=2)

    def call(link, frame):
        try:
            link.sendall(frame)
            return link.recv(300)
        except ConnectionError:
            return b""

    def connect(port, source="127.0.0.1"):
        return socket.create_connection(("127.0.0.1", port), 15, (source, 0))

    def command(value):
        return struct.pack(">HHHBBHHBf", 1, 0, 11, 1, 16, 0, 2, 4, value)

    modbus, iec, test = connect(5020), connect(2404), bytes.fromhex("680443000000")
    for port, frame in [(5020, "000100070006010300000002"), (5020, "00010000000001"), (5020, "00010000ffff01" + "00" * 300),
                        (2404, "690407000000"), (2404, "68020700"), (2404, "6804ff000000")]:
        is_closed = call(connect(port), bytes.fromhex(frame)) == b""
        is_served = call(modbus, command(2))[7:8] == b"\x10" and call(iec, test)[2:3] == b"\x83"
        yield "P62", "a malformed frame closes its own connection alone", is_closed and is_served, frame[:24]
    for value in (0.5, 6, float("nan"), float("inf")):
        yield "P60", "a range is enforced", (answer := call(modbus, command(value))[7:]) == b"\x90\x03", answer
    yield "P60", "masters is enforced", (answer := call(connect(5020, "127.0.0.9"), command(4))) == b"", answer
    yield "P60", "only what was confirmed is saved", (puts := re.findall(r"n=(\S+)", c.must("history"))) and set(puts) == {"2"}, puts


def console(poletop):
    c = Small(poletop, FACT, unit=units("p1")).up()
    c.attend("console", "console --no-open", lines=0)
    host, code = until(lambda: re.search(r"http://(\S+?)/#login=(\S+)\n", Path("console.log").read_text()), 10).groups()

    def call(path, body=None):
        connection = http.client.HTTPConnection(host, timeout=10)
        connection.request("POST" if body else "GET", path, body, {"Content-Type": "application/json", "Origin": f"http://{host}"})
        return connection.getresponse().status

    listening = [line.split()[3] for line in shell("ss -Hltnp").splitlines() if f"pid={c.processes['console'].pid}," in line]
    yield "P68", "the console listens only on loopback", listening and all(it.startswith("127.") for it in listening), listening
    statuses = sorted(ThreadPoolExecutor(20).map(lambda _: call("/local/session", json.dumps({"code": code})), range(20)))
    yield "P68", "a link works once", statuses.count(200) == 1, statuses[:3]
    yield "P68", "nothing is shown without it", (status := call("/v1/facts")) in (401, 403), status


CASES = [energy, alarms, gateway_and_pole_die, damaged_file, frames, console]
