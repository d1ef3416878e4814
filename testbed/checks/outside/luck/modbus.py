"""Modbus devices, over TCP or on a serial line, that keep every request and can be slow or lose their power."""
import contextlib
import itertools
import os
import select
import socket
import struct
import tty
from collections.abc import Callable, Sequence
from time import sleep

from .bench import background, now

_ports = itertools.count(22000)


class Refusal(Exception):
    """Its argument is the exception code, or 0 for no answer."""


class Device:
    """Holding registers. Override `read` and `write` for a quirk."""

    def __init__(self) -> None:
        self.registers: dict[int, int] = {}
        self.writes: list[tuple[float, int, int]] = []  # when, address and value
        self.delay: Callable[[], float] = lambda: 0  # before it handles a request
        self.lag: Callable[[], float] = lambda: 0  # between that and its answer
        self.is_on, self.hangs_up = True, False  # what it does while off: close the connection, or say nothing
        self.port = next(_ports)

    def listen(self) -> str:
        """Serves Modbus TCP. Gives the line of `gateway.toml` that reaches it."""
        background(self._accept, socket.create_server(("127.0.0.1", self.port)))
        return self.place()

    def place(self) -> str:
        return f'address = "127.0.0.1:{self.port}"'

    def read(self, address: int, count: int) -> Sequence[int]:
        return [self.registers.get(address + n, 0) for n in range(count)]

    def write(self, address: int, words: Sequence[int]) -> None:
        self.registers.update(enumerate(words, address))

    def written(self, address: int, since: float = 0) -> list[tuple[float, int]]:
        return [(at, value) for at, where, value in self.writes if where == address and at > since]

    def answer(self, request: bytes) -> bytes:
        sleep(self.delay())
        function, address, count = struct.unpack_from(">BHH", request)
        try:
            if not self.is_on:
                raise Refusal(0)
            if function in (3, 4):
                reply = struct.pack(f">BB{count}H", function, 2 * count, *(word & 0xFFFF for word in self.read(address, count)))
            elif function in (6, 16):
                words = [count] if function == 6 else struct.unpack_from(f">{count}H", request, 6)
                self.writes += [(now(), where, word) for where, word in enumerate(words, address)]
                self.write(address, words)
                reply = request[:5]
            else:
                raise Refusal(1)
        except Refusal as refusal:
            reply = bytes([function | 0x80, refusal.args[0]]) if refusal.args[0] else b""
        sleep(self.lag())
        return reply

    def _accept(self, listener: socket.socket) -> None:
        while True:
            background(self._serve, listener.accept()[0])

    def _serve(self, link: socket.socket) -> None:
        with contextlib.suppress(OSError), link, link.makefile("rb") as incoming:
            while len(head := incoming.read(7)) == 7 and (self.is_on or not self.hangs_up):
                if reply := self.answer(incoming.read(int.from_bytes(head[4:6], "big") - 1)):
                    link.sendall(head[:4] + struct.pack(">HB", len(reply) + 1, head[6]) + reply)


def framed(data: bytes) -> bytes:
    """With the CRC of Modbus RTU."""
    crc = 0xFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0xA001 * (crc & 1)
    return data + crc.to_bytes(2, "little")


class Line:
    """A serial line with these units on it. `noise` makes what is heard of each answer: pieces, each after a pause."""

    def __init__(self, units: dict[int, Device], baud: int = 115200) -> None:
        self.units, self.baud = units, baud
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
            if request == framed(request[:-2]) and request[0] in self.units and (reply := self.units[request[0]].answer(request[1:-2])):
                sleep((len(request) + len(reply) + 3) * 10 / self.baud)
                background(self._send, self.noise(framed(request[:1] + reply)))

    def _send(self, pieces: list[tuple[float, bytes]]) -> None:
        for pause, piece in pieces:
            sleep(pause)
            os.write(self.near, piece)
