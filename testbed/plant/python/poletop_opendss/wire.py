"""The bytes of docs/device-link.md. A number is an integer count of millionths throughout."""

from collections import namedtuple

MAX_MESSAGE = 65_536
CLAIMED, CLOSED, SEEN, UNKNOWN, READING, LAPSED, PONG = (bytes([kind]) for kind in range(7))
NONE = b"\0"

Claimant = namedtuple("Claimant", "epoch site revision")
Setpoint = namedtuple("Setpoint", "revision version value source failsafe expires")
BY_RULE, BY_FAILSAFE = 0, 1


class Violation(Exception):
    """The connection must be closed."""


def uint(value):
    out = bytearray()
    while value > 0x7F:
        out.append(value & 0x7F | 0x80)
        value >>= 7
    out.append(value)
    return bytes(out)


def number(value):
    return uint(2 * value if value >= 0 else -2 * value - 1)


def sequence(items):
    return uint(len(items)) + b"".join(items)


def some(item):
    return b"\1" + item


def holder(claimant, quiet_ms, standing):
    quiet = NONE if quiet_ms is None else some(uint(min(quiet_ms, 2**32 - 1)))
    return uint(claimant.epoch) + claimant.site + uint(claimant.revision) + quiet + bytes([standing])


def reading(index, taken, values):
    return bytes([index]) + uint(taken) + sequence([number(value) for value in values])


def in_force(setpoint, lapsed):
    revision, version, value, source, failsafe, expires = setpoint
    head = uint(revision) + uint(version) + number(value) + bytes([source])
    return head + number(failsafe) + uint(expires) + bytes([lapsed])


def framed(message):
    return len(message).to_bytes(4, "little") + message


def take_messages(buffer):
    """Yields each whole message, and removes it from the bytearray."""
    while len(buffer) >= 4:
        length = int.from_bytes(buffer[:4], "little")
        if length > MAX_MESSAGE:
            raise Violation("too long")
        if len(buffer) < 4 + length:
            return
        message = bytes(buffer[4 : 4 + length])
        del buffer[: 4 + length]
        yield message


def decode(message):
    """The name of a message to the gateway, and its fields."""
    reader = _Reader(message)
    try:
        name, readers = _TO_GATEWAY[reader.byte()]
        fields = [read(reader) for read in readers]
    except (IndexError, UnicodeDecodeError) as error:
        raise Violation("does not decode") from error
    if reader.at != len(message):
        raise Violation("has the wrong length")
    return name, fields


class _Reader:
    def __init__(self, message):
        self.message, self.at = message, 0

    def byte(self):
        self.at += 1
        return self.message[self.at - 1]

    def take(self, count):
        self.at += count
        return self.message[self.at - count : self.at]

    def uint(self, bits=64):
        value = 0
        for shift in range(0, bits, 7):
            byte = self.byte()
            value |= (byte & 0x7F) << shift
            if byte < 0x80 and not value >> bits:
                return value
        raise Violation("an integer is too large")

    def channel(self):
        return self.uint(32)

    def number(self):
        half, is_negative = divmod(self.uint(), 2)
        if half + is_negative >= 10**18:
            raise Violation("a number is too large")
        return -half - 1 if is_negative else half

    def text(self):
        return self.take(self.uint()).decode()

    def texts(self):
        return [self.text() for _ in range(self.uint())]

    def device(self):
        return self.text(), self.text()

    def claimant(self):
        return Claimant(self.uint(), self.take(8), self.uint())

    def wanted(self):
        return [(self.text(), self.texts()) for _ in range(self.uint())]

    def ids(self):
        return self.take(8 * self.uint())

    def seal(self):
        return self.take(self.uint())

    def setpoint(self):
        setpoint = Setpoint(self.uint(), self.uint(), self.number(), self.byte(), self.number(), self.uint())
        if setpoint.source > BY_FAILSAFE:
            raise Violation("no such source")
        return setpoint


_TO_GATEWAY = [
    ("claim", [_Reader.channel, _Reader.device, _Reader.claimant, _Reader.wanted, _Reader.texts]),
    ("peek", [_Reader.channel, _Reader.device, _Reader.wanted]),
    ("release", [_Reader.channel]),
    ("write", [_Reader.channel, _Reader.byte, _Reader.setpoint]),
    ("renew", [_Reader.channel, _Reader.byte, _Reader.uint, _Reader.uint]),
    ("standing", [_Reader.byte]),
    ("ping", [_Reader.uint]),
    ("idle", []),
    ("revoke", [_Reader.ids, _Reader.seal]),
]
