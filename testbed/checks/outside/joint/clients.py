"""The equipment, the meters and a SCADA master. Each is a thread that notes all it sends and gets."""

import contextlib
import itertools
import json
import math
import random
import select
import socket
import struct
import subprocess
import time
from collections.abc import Callable
from typing import Any

from rig.waiting import now

from .model import METER_S, Event, Grid

Note = Callable[..., None]
PERIOD_S = 0.2
BROKER_PORT, MODBUS_PORT = 1883, 5020


class World:
    """A stamp is the tenths of a second since the run began, and stands still in a lull."""

    def __init__(self, grid: Grid, seed: int) -> None:
        self.grid, self.rng, self.origin = grid, random.Random(seed), now()
        self.frozen: int | None = None
        self.silent: set[str] = set()
        self.voltages = {buses[0]: (0.0, 1.02) for buses in grid.buses.values()}
        self.counts = dict.fromkeys(grid.model["bus"], (0.0, 0))

    def stamp(self) -> int:
        return self.frozen or int(10 * (now() - self.origin))

    def pu(self, bus: str) -> float:
        """Only a feeder's first bus ever goes over."""
        if bus in self.voltages and not self.frozen and now() > self.voltages[bus][0]:
            self.voltages[bus] = now() + self.rng.uniform(1.5, 5), self.rng.choice([1.02, 1.02, 1.02, 1.055, 1.07])
        return self.voltages.get(bus, (0, 1.02))[1]

    def count(self, bus: str) -> int:
        if not self.frozen and self.rng.random() < 0.02:
            self.counts[bus] = now() + 1, self.counts[bus][1] + 1
        return self.counts[bus][1] if now() < self.counts[bus][0] else 0


class Equipment:
    """Every other gateway's has a timer of its own."""

    def __init__(self, world: World, sockets: dict[str, str], note: Note) -> None:
        self.world, self.paths, self.note = world, sockets, note
        self.inverters = {
            bus: {
                f"inverter/{it}": row["rated_kw"]
                for it, row in world.grid.model["inverter"].items()
                if bus in world.grid.wired.get(it, [row["bus"]])
            }
            for bus in sockets
        }
        self.offers_timers = True  # Release 0.5.0 refuses the field.
        self.links: dict[socket.socket, str] = {}
        self.unread: dict[str, bytes] = {}
        self.unsent: dict[str, bytes] = {}
        self.last: dict[tuple[str, str], Event] = {}

    def holds(self, device: str, output: str) -> float | None:
        write = self.last.get((device, output))
        return write["failsafe" if (write["expires"] or math.inf) < now() else "value"] if write else None

    def run(self) -> None:
        due = now()
        for number, bus in itertools.cycle(enumerate(self.paths)):
            due += PERIOD_S / len(self.paths)
            while ready := select.select(self.links, [], [], max(0, due - now()))[0]:
                for link in ready:
                    self._receive(link)
                if now() > due:
                    break
            if now() > due + 0.05:
                self.note("late", by=now() - due)
                due = now()
            if bus not in self.links.values():
                self._connect(bus, has_timer=number % 2 == 0)
            for link in [link for link, it in self.links.items() if it == bus]:
                self._sample(link, bus)

    def _connect(self, bus: str, has_timer: bool) -> None:
        link = socket.socket(socket.AF_UNIX)
        link.setblocking(False)
        if link.connect_ex(self.paths[bus]):
            return link.close()
        self.links[link], self.unread[bus], self.unsent[bus] = bus, b"", b""
        self.note("connected", bus=bus)
        timer = {"own_timer": True} if has_timer and self.offers_timers else {}
        self._send(link, type="offer", devices=[f"bus/{bus}", *self.inverters[bus]], **timer)

    def _sample(self, link: socket.socket, bus: str) -> None:
        if not self._flush(link) or bus in self.world.silent:
            return
        taken, stamp, pu = now(), self.world.stamp(), self.world.pu(bus)
        own: list[tuple[str, str, dict[str, float]]] = [(f"bus/{bus}", "voltage", {"pu": pu, "stamp": stamp})]
        own += [(f"bus/{bus}", "count", {"n": self.world.count(bus)})]
        own += [(it, "power", {"kw": rated / 2, "stamp": stamp}) for it, rated in self.inverters[bus].items()]
        self.note("sample", t=taken, bus=bus, stamp=stamp, pu=pu)
        readings = [{"device": device, "input": name, "values": values} for device, name, values in own]
        self._send(link, type="readings", taken=taken, readings=readings)

    def _receive(self, link: socket.socket) -> None:
        bus, data = self.links[link], b""
        with contextlib.suppress(OSError):
            data = link.recv(1 << 20)
        if not data:
            del self.links[link]
            return link.close()
        *lines, self.unread[bus] = (self.unread[bus] + data).split(b"\n")
        for line in map(json.loads, lines):
            kind, key = line.pop("type"), (line.get("device"), line.get("output"))
            self.note(kind, bus=bus, **line)
            if kind == "write":
                self.last[key] = line
                self._send(link, type="status", status="written", device=key[0], output=key[1], value=line["value"])
            elif kind == "renew" and self.last[key]["version"] == line["version"]:
                self.last[key] = self.last[key] | line

    def _send(self, link: socket.socket, **line: Any) -> None:
        self.unsent[self.links[link]] += json.dumps(line).encode() + b"\n"
        self._flush(link)

    def _flush(self, link: socket.socket) -> bool:
        bus = self.links[link]
        with contextlib.suppress(OSError):
            self.unsent[bus] = self.unsent[bus] and self.unsent[bus][link.send(self.unsent[bus]) :]
        return not self.unsent[bus]


def meters(world: World, note: Note) -> None:
    """Each report is retained. Now and then an old one follows, or one from the future, or nonsense, and none may count."""
    rng, past = random.Random(1), []
    while True:
        stamp, buses = world.stamp(), [it for it in world.grid.model["bus"] if it not in world.silent]
        report = {"ts": int(time.time() * 1000), "all": [{"bus": it, "stamp": stamp} for it in buses]}
        note("metered", stamp=stamp, buses=buses)
        past.append(json.dumps(report))
        future = json.dumps({"ts": int(time.time() + 9999), "all": [{"bus": it, "stamp": 99_999} for it in buses]})
        for message, flags in [(past[-1], ["-r"]), (rng.choice([rng.choice(past), future, "{"]), [])]:
            command = [
                "mosquitto_pub",
                "-h",
                "127.0.0.1",
                "-p",
                str(BROKER_PORT),
                "-t",
                "meters",
                "-m",
                message,
                *flags,
            ]
            with contextlib.suppress(subprocess.TimeoutExpired):
                subprocess.run(command, capture_output=True, check=False, timeout=2)
        time.sleep(METER_S)


def master(world: World, note: Note) -> None:
    """It reads a feeder's oldest stamp twice a second, and turns a dial to a new number every few."""
    numbers = itertools.count(1)

    def call(link: socket.socket, body: bytes) -> bytes:
        link.sendall(struct.pack(">HHHB", 1, 0, len(body) + 1, 1) + body)
        return link.recv(struct.unpack(">HHHB", link.recv(7, socket.MSG_WAITALL))[2] - 1, socket.MSG_WAITALL)

    while True:
        time.sleep(0.5)
        with (
            contextlib.suppress(OSError, struct.error),
            socket.create_connection(("127.0.0.1", MODBUS_PORT), 20) as link,
        ):
            for turn in itertools.count():
                since = now()
                stamp = struct.unpack(">f", call(link, struct.pack(">BHH", 4, 0, 2))[2:6])[0]
                note("polled", since=since, stamp=None if math.isnan(stamp) else round(stamp))
                if turn % 8 == 0 and not world.frozen:
                    number = next(numbers)
                    reply = call(link, struct.pack(">BHHBf", 16, 0, 2, 4, number))
                    note("dialled", number=number, exception=reply[1] if reply[0] & 0x80 else 0)
                time.sleep(0.5)
