"""Modbus equipment, on TCP or a serial line, and a Modbus master."""

import contextlib
import itertools
import math
import os
import select
import socket
import struct
import tty
from collections.abc import Callable, Mapping, Sequence
from functools import cached_property
from pathlib import Path
from time import sleep

from .files import write
from .waiting import background, now

# Seconds, or what draws them each time.
Wait = float | Callable[[], float]

_ports = itertools.count(22000)


def free_port() -> int:
    return next(_ports)


def crc(data: bytes, start: int, polynomial: int) -> int:
    for byte in data:
        start ^= byte
        for _ in range(8):
            start = start >> 1 ^ polynomial * (start & 1)
    return start


def framed(data: bytes) -> bytes:
    """With the CRC of Modbus RTU."""
    return data + struct.pack("<H", crc(data, 0xFFFF, 0xA001))


def _seconds(wait: Wait) -> float:
    return wait() if callable(wait) else wait


class Refusal(Exception):
    """Its argument is the exception code."""


class Device:
    """Registers, which are 0 unless given. It keeps every write that it is sent. Override `read` or `write` for a quirk."""

    reading_functions: tuple[int, ...] = (3, 4)
    # Whether it closes a connection while it is off, or only says nothing.
    hangs_up = True

    def __init__(self, registers: Mapping[int, int] | None = None) -> None:
        self.registers, self.is_on, self.ignores = dict(registers or {}), True, False
        # Before it handles a request, and between that and its answer.
        self.delay: Wait = 0
        self.lag: Wait = 0
        # Each one's time, address and value.
        self.writes: list[tuple[float, int, int]] = []

    def read(self, address: int, count: int) -> list[int]:
        return [self.registers.get(address + n, 0) for n in range(count)]

    def write(self, address: int, words: Sequence[int]) -> None:
        self.registers.update(enumerate(words, address))

    def written(self, address: int, since: float = 0) -> list[tuple[float, int]]:
        return [(at, value) for at, where, value in self.writes if where == address and at > since]

    @cached_property
    def address(self) -> str:
        """Where it serves Modbus TCP, from the first time that this is asked."""
        port = free_port()
        background(self._accept, socket.create_server(("127.0.0.1", port)))
        return f"127.0.0.1:{port}"

    @property
    def place(self) -> str:
        return f'address = "{self.address}"'

    def on_serial(self, echoes: bool = False, delay_s: float = 0.02) -> str:
        """Serves Modbus RTU as unit 1, and gives the port's path. With `echoes`, the adapter hears all that it sends."""
        line = Line({1: self}, echoes=echoes)
        line.noise = lambda frame: [(delay_s, frame)]
        return line.path

    def answer(self, request: bytes) -> bytes:
        """An empty one is no answer."""
        sleep(_seconds(self.delay))
        reply = self._handle(request) if self.is_on else b""
        sleep(_seconds(self.lag))
        return reply

    def _handle(self, request: bytes) -> bytes:
        function, address, count = struct.unpack_from(">BHH", request)
        try:
            if function in self.reading_functions:
                return struct.pack(
                    f">BB{count}H", function, 2 * count, *(it & 0xFFFF for it in self.read(address, count))
                )
            if function not in (6, 16):
                raise Refusal(1)
            words = [count] if function == 6 else list(struct.unpack_from(f">{count}H", request, 6))
            self.writes += [(now(), where, word) for where, word in enumerate(words, address)]
            if not self.ignores:
                self.write(address, words)
            return request[:5]
        except Refusal as refusal:
            return bytes([function | 0x80, refusal.args[0]])

    def _accept(self, listener: socket.socket) -> None:
        while True:
            background(self._serve, listener.accept()[0])

    def _serve(self, link: socket.socket) -> None:
        with contextlib.suppress(OSError), link, link.makefile("rb") as incoming:
            while len(head := incoming.read(7)) == 7 and (self.is_on or not self.hangs_up):
                if reply := self.answer(incoming.read(int.from_bytes(head[4:6], "big") - 1)):
                    link.sendall(head[:4] + struct.pack(">HB", len(reply) + 1, head[6]) + reply)


class Line:
    """A serial line with these units on it. With `echoes`, the adapter hears all that it sends.

    `noise` makes what is heard of each answer: pieces, each after a pause.
    """

    def __init__(self, units: Mapping[int, Device], baud: int = 115200, echoes: bool = False) -> None:
        self.units, self.baud, self.echoes = units, baud, echoes
        self.noise: Callable[[bytes], list[tuple[float, bytes]]] = lambda frame: [(0, frame)]
        self.near, far = os.openpty()
        tty.setraw(far)
        self.path = os.ttyname(far)
        background(self._serve)

    def place(self, unit: int) -> str:
        return f'serial = "{self.path}"\nbaud = {self.baud}\nunit = {unit}'

    def _serve(self) -> None:
        while True:
            request = os.read(self.near, 300)
            while request != framed(request[:-2]) and select.select([self.near], [], [], 0.005)[0]:
                request += os.read(self.near, 300)
            if self.echoes:
                os.write(self.near, request)
            unit = self.units.get(request[0]) if request == framed(request[:-2]) else None
            if unit and (reply := unit.answer(request[1:-2])):
                sleep((len(request) + len(reply) + 3) * 10 / self.baud)
                background(self._send, self.noise(framed(request[:1] + reply)))

    def _send(self, pieces: list[tuple[float, bytes]]) -> None:
        for pause, piece in pieces:
            sleep(pause)
            os.write(self.near, piece)


class StrictDevice(Device):
    """It has only holding registers, and refuses a read of any that it was not given."""

    reading_functions: tuple[int, ...] = (3,)

    def read(self, address: int, count: int) -> list[int]:
        if any(at not in self.registers for at in range(address, address + count)):
            raise Refusal(2)
        return super().read(address, count)


def mapped(device: str, place: str, register_map: str, table: str = "inverter") -> str:
    """An entry of `gateway.toml` for a register map."""
    write(f"{device}.map.toml", register_map if "signs_of_life" in register_map else f"signs_of_life = []\n{register_map}")
    return f'[[modbus]]\ndevice = "{table}/{device}"\n{place}\nmap = "{Path(device).resolve()}.map.toml"\n'


class ModbusMaster:
    """A value is None if it is invalid. A command gives 0 if it is confirmed, or else the exception."""

    def __init__(self, port: int = 5020) -> None:
        self.link = socket.create_connection(("127.0.0.1", port), 20)
        self.incoming = self.link.makefile("rb")

    def coil(self, address: int) -> int | None:
        reply = self._call(struct.pack(">BHH", 1, address, 1))
        return reply[2] & 1 if reply[0] == 1 else None

    def number(self, address: int) -> float | None:
        value: float = struct.unpack(">f", self._call(struct.pack(">BHH", 4, address, 2))[2:6])[0]
        return None if math.isnan(value) else value

    def indication(self, address: int) -> int | None:
        value: int = struct.unpack(">H", self._call(struct.pack(">BHH", 4, address, 1))[2:4])[0]
        return None if value == 0xFFFF else value

    def set_coil(self, address: int, is_on: bool) -> int:
        reply = self._call(struct.pack(">BHH", 5, address, 0xFF00 * is_on))
        return reply[1] if reply[0] & 0x80 else 0

    def _call(self, body: bytes) -> bytes:
        self.link.sendall(struct.pack(">HHHB", 1, 0, len(body) + 1, 1) + body)
        return self.incoming.read(struct.unpack(">HHHB", self.incoming.read(7))[2] - 1)
