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
SEALERS = {b"by s1a": b"s1a     ", b"by s1b": b"s1b     "}


def link(name, area="s1"):
    return Link(name, name.encode().ljust(8), area)


def revoke(name, seal=b"by s1a"):
    return wire.framed(b"\x08\x01" + link(name).id + wire.uint(len(seal)) + seal)


def renew(version, expires_ms):
    return wire.framed(bytes([4, 7, 0]) + wire.uint(version) + wire.uint(expires_ms * 1000))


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
        self.gateway = Gateway([self.inverter], self.watch, lambda _listed, seal: SEALERS.get(seal))
        self.p1, self.standby = link("p1"), link("p2")

    def watch(self, at, _device, _output, _lease, effect):
        self.effects.append((at // 1000, effect))

    def say(self, ms, link, data=b""):
        """Returns all that the link has been sent since."""
        for message in wire.take_messages(bytearray(data)):
            self.gateway.handle(ms * 1000, link, message)
        self.gateway.advance(ms * 1000)
        answer, link.unsent = bytes(link.unsent), bytearray()
        return answer

    def test_the_worked_example(self):
        self.say(56_000, link("p0"), claim(1) + write(41, 58_000))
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
        self.assertEqual(self.say(62_600, link("p9", "s2"), claim(302, channel=8)), EXAMPLES["unknown"])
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

    def test_only_a_sealer_in_good_standing_revokes(self):
        self.say(0, self.standby, revoke("s1b") + revoke("p1", b"by s1b") + revoke("p1", b"forged"))
        self.assertEqual(self.say(60_000, self.p1, EXAMPLES["ping"]), EXAMPLES["pong"])
        self.say(60_000, self.standby, revoke("p1"))
        with self.assertRaises(wire.Violation):
            self.say(60_000, self.p1, EXAMPLES["ping"])

    def test_a_thiefs_fence_and_write_are_forgotten(self):
        self.say(0, self.p1, claim(2**64 - 1) + write(2**64 - 1, 9000))
        answer = self.say(1000, self.standby, revoke("p1") + claim(1))
        self.assertEqual(answer, wire.framed(wire.CLAIMED + b"\7\0\1" + wire.NONE))
        self.assertEqual(self.say(9000, self.standby), b"")
        self.assertEqual(self.effects, [(0, "applied"), (1000, "lapse")])

    def test_a_write_belongs_to_whoever_renewed_it_unless_its_version_is_a_thiefs(self):
        for version, answers in [(5, []), (2**63, [wire.LAPSED, wire.CLOSED])]:
            with self.subTest(version):
                self.setUp()
                self.say(0, self.p1, claim(1) + write(version, 2000))
                self.say(1, self.standby, claim(2) + renew(version, 3000))
                said = wire.take_messages(bytearray(self.say(2, self.standby, revoke("p1"))))
                self.assertEqual([message[:1] for message in said], answers)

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
