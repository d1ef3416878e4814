"""The stop is given and lifted from SCADA, the console and the command line, while hosts fail."""
import http.client
import json
import random
import re
import signal
import socket
import struct
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from time import sleep
from typing import Any

from .bench import Case, Findings, needs, now, until, write
from .overrides import KEEPERS, Overridden
from .storm import verdict


def modbus(request: bytes) -> bytes:
    with socket.create_connection(("127.0.0.1", 5020), 15) as link:
        link.sendall(struct.pack(">HHHB", 1, 0, len(request) + 1, 1) + request)
        return link.recv(300)[7:]


def by_modbus(is_on: bool) -> bool:
    return modbus(struct.pack(">BHH", 5, 0, 0xFF00 * is_on))[0] == 5


def by_iec104(is_on: bool) -> bool:
    with socket.create_connection(("127.0.0.1", 2404), 12) as link, link.makefile("rb") as replies:
        link.sendall(bytes.fromhex("680407000000" "680e00000000" "2d0106000100" "010000") + bytes([is_on]))
        try:
            while len(frame := replies.read(replies.read(2)[1])) < 7 or frame[4] != 0x2D:
                pass
        except TimeoutError:
            return False
        return frame[6] == 7


class Room(Overridden):
    def __init__(self, poletop: str) -> None:
        super().__init__(poletop)
        write("points.toml", 'modbus = { listen = "127.0.0.1:5020" }', 'iec104 = { listen = "127.0.0.1:2404" }', 'stop = [{ name = "stop", modbus = 0, ioa = 1 }]')
        self.spawn("scada", "scada points.toml --profile cluster/operators/operate.toml")
        self.spawn("console", "console --no-open")
        needs(lambda: "Modbus" in Path("scada.log").read_text() and "login=" in Path("console.log").read_text(), "the outstation and the console")
        self.console, code = re.findall(r"http://(\S+?)/#login=(\S+)", Path("console.log").read_text())[0]
        self.token = ""
        self.token = self.post("/local/session", code=code)

    def post(self, path: str, **body: object) -> Any:
        connection = http.client.HTTPConnection(self.console, timeout=40)
        connection.request("POST", path, json.dumps(body), {"Content-Type": "application/json", "Origin": f"http://{self.console}", "Authorization": f"Bearer {self.token}"})
        return json.load(connection.getresponse())

    def by_console(self, is_on: bool) -> bool:
        change = {"do": "stop", "reason": "fire"} if is_on else {"do": "lift", "name": "stop", "force": False}
        return bool(self.post("/local/changes", change=change).get("outcome") == "saved")

    def by_command(self, is_on: bool) -> bool:
        return self.run("stop --reason fire" if is_on else "lift stop").returncode == 0


def stops(poletop: str) -> Findings:
    room, end = Room(poletop), now() + 150
    doors: list[Callable[[bool], bool]] = [by_modbus, by_iec104, room.by_console, room.by_command]
    broken, times = defaultdict[str, list[object]](list), list[float]()

    def check(promise: str, is_kept: bool) -> None:
        broken[promise] += [] if is_kept else [(round(now(), 2), door.__name__, how.name, hosts)]

    while now() < end:
        door, how = doors[len(times) % len(doors)], random.choice([signal.SIGKILL, signal.SIGSTOP])
        hosts = random.sample([random.choice(KEEPERS), *(it for it in room.controllers if it not in KEEPERS)], random.randint(1, 2))
        room.send(how, *hosts)
        check("a stop is confirmed", door(True))
        saved = now()
        check("it is in force within 5 s", room.soon(0, seconds=5))
        times.append(now() - saved)
        room.kill(*hosts, gateway := random.choice(room.gateways))
        room.start(*hosts, gateway)
        check("it holds while hosts and a gateway restart", room.stays(0))
        check("SCADA reads it as on", until(lambda: modbus(struct.pack(">BHH", 1, 0, 1)) == b"\1\1\1", 10))
        if door not in (by_modbus, by_iec104):
            by_modbus(False)
            check("SCADA's off leaves another's stop", not room.soon(9, "i0", seconds=1.5))
        check("its lift is confirmed", door(False))
        check("control is back within 5 s", room.soon(9, seconds=5))
        sleep(1)
    for promise, cases in broken.items():
        yield verdict(promise, cases, len(times))
    yield "for information, the slowest stop", True, f"{max(times):.2f} s"


CASES: dict[str, Case] = {"override_doors": stops}
