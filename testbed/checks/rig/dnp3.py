"""A DNP3 master."""

import socket
import struct

from . import Void
from .modbus import crc
from .waiting import now

READ, WRITE, SELECT, OPERATE, DIRECT, UNANSWERED = range(1, 7)
ENABLE, DISABLE, RESPONSE, UNSOLICITED = 20, 21, 0x81, 0x82
EVENT_CLASSES = bytes([60, 2, 6, 60, 3, 6, 60, 4, 6])
EVERYTHING = EVENT_CLASSES + bytes([60, 1, 6])
CLEAR_RESTART = bytes([80, 1, 0, 7, 7, 0])


def _checked(data: bytes) -> bytes:
    return data + struct.pack("<H", crc(data, 0, 0xA6BC) ^ 0xFFFF)


def analog(index: int, value: float, variation: int = 3) -> bytes:
    return struct.pack(f"<BBBBB{' ihfd'[variation]}B", 41, variation, 0x17, 1, index, value, 0)


def relay(index: int, code: int, count: int = 1) -> bytes:
    return struct.pack("<BBBHHBBIIB", 12, 1, 0x28, 1, index, code, count, 500, 0, 0)


class Dnp3Master:
    """It confirms all that asks for it, and answers tests of the link. `events` has each valid analog event's value."""

    def __init__(
        self, port: int = 20000, address: int = 100, station: int = 1, link: socket.socket | None = None
    ) -> None:
        self.address, self.station = address, station
        self.port, self.sequence, self.segment, self.indications = port, 0, 0, bytes(2)
        self.events: list[float] = []
        self.unsolicited: list[float] = []
        self.connect(link)

    def connect(self, link: socket.socket | None = None) -> None:
        self.link = link or socket.create_connection(("127.0.0.1", self.port), 10)
        self.unread, self.partial = b"", b""

    def close(self) -> None:
        self.link.close()

    def frame(self, control: int, data: bytes = b"") -> None:
        blocks = [struct.pack("<BBBBHH", 5, 0x64, 5 + len(data), control, self.station, self.address)]
        blocks += [data[at : at + 16] for at in range(0, len(data), 16)]
        self.link.sendall(b"".join(map(_checked, blocks)))

    def send(self, function: int, objects: bytes = b"", step: int = 1) -> None:
        """A `step` of 0 makes it a retry."""
        self.sequence = (self.sequence + step) % 16
        self._send(bytes([0xC0 | self.sequence, function]) + objects)

    def call(self, function: int, objects: bytes, step: int = 1) -> bytes:
        """Gives the objects of every fragment of the response."""
        found, end = b"", now() + 12
        self.send(function, objects, step)
        while fragment := self.fragment(end):
            if fragment[1] == RESPONSE:
                found += fragment[4:]
                if fragment[0] & 0x40:
                    return found
        raise Void("the outstation does not answer")

    def listen(self, seconds: float) -> None:
        end = now() + seconds
        while self.fragment(end):
            pass

    def start_up(self) -> None:
        """What a master does when it starts, or sees that the outstation has restarted."""
        self.call(DISABLE, EVENT_CLASSES)
        self.call(WRITE, CLEAR_RESTART)
        self.call(READ, EVERYTHING)
        self.call(ENABLE, EVENT_CLASSES)

    def has_seen_a_restart(self) -> bool:
        return bool(self.indications[0] & 0x80)

    def binary_events(self) -> list[tuple[int, int | None]]:
        """Reads class 1. Gives each event's index and its value, which is None if it is not online."""
        objects, events = self.call(READ, bytes([60, 2, 6])), []
        while objects:
            (group, variation, qualifier, count), objects = struct.unpack("<BBBH", objects[:5]), objects[5:]
            assert (group, variation, qualifier) == (2, 2, 0x28)
            for _ in range(count):
                (index, flags), objects = struct.unpack("<HB", objects[:3]), objects[9:]
                events.append((index, flags >> 7 if flags & 1 else None))
        return events

    def _send(self, fragment: bytes) -> None:
        self.segment = (self.segment + 1) % 64
        self.frame(0xC4, bytes([0xC0 | self.segment]) + fragment)

    def _has(self, count: int, end: float) -> bool:
        while len(self.unread) < count:
            # Not by `select`, which cannot see what TLS has already taken in.
            self.link.settimeout(max(1e-3, end - now()))
            try:
                more = self.link.recv(4096)
            except TimeoutError:
                return False
            finally:
                self.link.settimeout(10)
            if not more:
                raise ConnectionError("the outstation hung up")
            self.unread += more
        return True

    def fragment(self, end: float) -> bytes | None:
        while self._has(10, end):
            length, control = self.unread[2] - 5, self.unread[3]
            whole = 10 + length + 2 * -(-length // 16)
            if not self._has(whole, end):
                break
            blocks, self.unread = self.unread[10:whole], self.unread[whole:]
            data = b"".join(blocks[at : at + 18][:-2] for at in range(0, len(blocks), 18))
            if control == 0x49:
                self.frame(0x8B)
            self.partial += data[1:]
            if data and data[0] & 0x80:
                fragment, self.partial = self.partial, b""
                self._note(fragment)
                return fragment
        return None

    def _note(self, fragment: bytes) -> None:
        self.indications, objects = fragment[2:4], fragment[4:]
        if objects[:3] == bytes([32, 7, 0x28]):
            for at in range(int.from_bytes(objects[3:5], "little")):
                _, flags, value = struct.unpack_from("<HBf", objects, 5 + 13 * at)
                if flags & 1:
                    self.events.append(round(value, 4))
                    if fragment[1] == UNSOLICITED:
                        self.unsolicited.append(round(value, 4))
        if fragment[0] & 0x20:
            self._send(bytes([0xC0 | fragment[0] & 0x1F, 0]))
