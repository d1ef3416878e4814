"""Modbus equipment, on TCP or a serial line, and a Modbus master."""

import contextlib
import itertools
import math
import os
import pty
import select
import socket
import struct
import tty
from collections.abc import Mapping, Sequence
from functools import cached_property
from pathlib import Path
from time import sleep

from .story import background, now, write

_ports = itertools.count(22000)


def free_port() -> int:
    return next(_ports)


def crc(data: bytes, start: int, polynomial: int) -> int:
    for byte in data:
        start ^= byte
        for _ in range(8):
            start = start >> 1 ^ polynomial * (start & 1)
    return start


def _checked(data: bytes) -> bytes:
    return data + struct.pack("<H", crc(data, 0xFFFF, 0xA001))


class Refusal(Exception):
    """Its argument is the exception code."""


class Device:
    """Registers, which are 0 unless given. It keeps every write that it is sent. Override `read` or `write` for a quirk."""

    reading_functions: tuple[int, ...] = (3, 4)

    def __init__(self, registers: Mapping[int, int] | None = None) -> None:
        self.registers, self.is_on, self.ignores, self.delay = dict(registers or {}), True, False, 0.0
        self.writes: list[tuple[float, int, int]] = []

    def read(self, address: int, count: int) -> list[int]:
        return [self.registers.get(address + n, 0) for n in range(count)]

    def write(self, address: int, words: Sequence[int]) -> None:
        self.registers.update(enumerate(words, address))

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
        own, other = pty.openpty()
        tty.setraw(other)

        def serve() -> None:
            while True:
                frame = os.read(own, 300)
                while select.select([own], [], [], 0.002)[0]:
                    frame += os.read(own, 300)
                if echoes:
                    os.write(own, frame)
                if frame[0] == 1 and _checked(frame[:-2]) == frame:
                    reply = self._answer(frame[1:-2])
                    sleep(delay_s)
                    os.write(own, _checked(b"\1" + reply))

        background(serve)
        return os.ttyname(other)

    def _answer(self, request: bytes) -> bytes:
        sleep(self.delay)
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
            while len(head := incoming.read(7)) == 7 and self.is_on:
                reply = self._answer(incoming.read(int.from_bytes(head[4:6], "big") - 1))
                link.sendall(head[:4] + struct.pack(">HB", len(reply) + 1, head[6]) + reply)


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
