"""The gateway against docs/device-link.md. It needs no OpenDSS."""

import re
import unittest
from pathlib import Path

from poletop_opendss import wire
from poletop_opendss.gateway import Device, Gateway, Link

DOCUMENT = (Path(__file__).parents[3] / "docs/device-link.md").read_text(encoding="utf-8")
EXAMPLES = {
    name: bytes.fromhex(re.sub("#.*", "", block)) for name, block in re.findall(r"```text (\w+)\n([^`]*)", DOCUMENT)
}


def claim(epoch, channel=7):
    body = EXAMPLES["claim"][4:].replace(wire.uint(300), wire.uint(epoch))
    return wire.framed(body[:1] + wire.uint(channel) + body[2:])


def write(version, expires_ms, output=0):
    setpoint = wire.Setpoint(12, version, 5_000_000, wire.BY_RULE, 1_500_000, expires_ms * 1000)
    return wire.framed(bytes([3, 7, output]) + wire.in_force(setpoint, False)[:-1])


def lapsed(version):
    return wire.framed(bytes([5, 7, 0, version]))


class GatewayTest(unittest.TestCase):
    def setUp(self):
        self.inverter = Device("inverter", "f1i3", "s1", {"power": ["limit_kw", "kw"]})
        self.effects = []
        self.gateway = Gateway([self.inverter], lambda at, *what: self.effects.append((at // 1000, what[-1])))
        self.p1, self.standby = Link("p1", "s1"), Link("p2", "s1")

    def say(self, ms, link, data=b""):
        """Returns all that the link has been sent since."""
        for message in wire.take_messages(bytearray(data)):
            self.gateway.handle(ms * 1000, link, message)
        self.gateway.advance(ms * 1000)
        answer, link.unsent = bytes(link.unsent), bytearray()
        return answer

    def test_the_worked_example(self):
        self.say(56_000, Link("p0", "s1"), claim(1) + write(41, 58_000))
        self.gateway.advance(59_900_000)
        self.inverter.offer(59_900_000, "power", (0, 4_750_000))
        self.assertEqual(self.say(60_000, self.p1, EXAMPLES["ping"]), EXAMPLES["pong"])
        self.assertEqual(self.say(60_000, self.p1, EXAMPLES["claim"] + EXAMPLES["write"]), EXAMPLES["claimed"])
        self.inverter.offer(60_100_000, "power", (0, -250_000))
        said = EXAMPLES["renew"] + EXAMPLES["standing"] + EXAMPLES["idle"] + EXAMPLES["revoke"]
        self.assertEqual(self.say(60_100, self.p1, said), EXAMPLES["reading"])
        self.assertEqual(self.say(62_099, self.p1), b"")
        self.assertEqual(self.say(62_100, self.p1), EXAMPLES["lapsed"])
        self.assertEqual(self.say(62_600, self.standby, EXAMPLES["peek"]), EXAMPLES["seen"])
        self.say(62_600, self.standby, claim(301))
        self.assertEqual(self.say(62_600, self.p1), EXAMPLES["closed"])
        self.assertEqual(self.say(62_600, self.standby, EXAMPLES["release"] + write(43, 64_000)), b"")
        self.assertEqual(self.say(62_600, Link("p9", "s2"), claim(302, channel=8)), EXAMPLES["unknown"])
        self.assertEqual(self.effects, [(56_000, "applied"), (58_000, "lapse"), (60_000, "applied"), (62_100, "lapse")])

    def test_the_fence_outlives_its_connection(self):
        self.say(0, self.p1, claim(300))
        self.assertIn(wire.CLAIMED + b"\x08", self.say(0, self.p1, claim(300, channel=8)))
        self.gateway.close(self.p1)
        self.assertEqual(self.say(1, self.standby, claim(300) + write(1, 2000))[4:5], wire.CLOSED)
        self.assertEqual(self.effects, [])

    def test_a_late_write_ends_the_lease_before_it(self):
        self.say(0, self.p1, claim(300) + write(1, 2000))
        self.assertEqual(self.say(1000, self.p1, write(2, 1000)), lapsed(1) + lapsed(2))
        self.assertEqual(self.say(3000, self.p1, EXAMPLES["renew"]), lapsed(42))
        self.assertEqual(self.effects, [(0, "applied"), (1000, "lapse"), (1000, "expired")])

    def test_nonsense_closes_the_connection(self):
        self.say(0, self.p1, claim(300))
        cut_short = [wire.framed(EXAMPLES["peek"][4:end]) for end in range(4, len(EXAMPLES["peek"]))]
        for data in [
            claim(301),
            write(1, 9, output=1),
            wire.framed(b"\7\0"),
            wire.framed(b"\xff"),
            b"\1\0\1\0",
            *cut_short,
        ]:
            with self.subTest(data), self.assertRaises(wire.Violation):
                self.say(0, self.p1, data)
