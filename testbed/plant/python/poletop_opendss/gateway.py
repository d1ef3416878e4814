"""A gateway, as docs/device-link.md describes it. It has no I/O: answers gather in each link's `unsent`."""

import heapq
import itertools
from dataclasses import dataclass, field

from . import wire

MOST_IN_A_CLAIM = 256
# A thief's write of a version from here on stays its own, whoever renews it.
HONEST_VERSIONS = 2**63


@dataclass(eq=False)
class Link:
    """One connection."""

    controller: str
    # The controller, as a list of the revoked names it.
    id: bytes
    area: str
    heard: int = 0
    standing: int = 0
    claims: dict = field(default_factory=dict)
    unsent: bytearray = field(default_factory=bytearray)

    def send(self, kind, channel, rest=b""):
        self.unsent += wire.framed(kind + wire.uint(channel) + rest)


@dataclass(eq=False)
class Lease:
    """A write. The watcher may keep it, and will see its expiry as renewed."""

    controller: str
    # The id of whoever answers for it.
    author: bytes
    setpoint: wire.Setpoint
    lapsed: bool


@dataclass(eq=False)
class Device:
    table: str
    id: str
    area: str
    # The columns of each input.
    inputs: dict
    latest: dict = field(default_factory=dict)
    # The last write, by output.
    leases: dict = field(default_factory=dict)
    claim: "Claim" = None

    def select(self, wanted):
        """For each wanted input that it has: its place in the list, its name, and the places of the wanted columns."""
        return [
            (index, name, [self.inputs[name].index(column) for column in columns])
            for index, (name, columns) in enumerate(wanted)
            if name in self.inputs and set(columns) <= set(self.inputs[name])
        ]

    def reading(self, index, name, places):
        taken, values = self.latest[name]
        return wire.reading(index, taken, [values[place] for place in places])

    def readings(self, selected):
        return wire.sequence([self.reading(*one) for one in selected if one[1] in self.latest])

    def offer(self, now, name, values):
        self.latest[name] = (now, values)
        if self.claim and self.claim.is_open():
            for one in self.claim.inputs:
                if one[1] == name:
                    self.claim.link.send(wire.READING, self.claim.channel, self.reading(*one))

    def is_claimed_for(self, output):
        return self.claim and self.claim.is_open() and output in self.claim.outputs


@dataclass(eq=False)
class Claim:
    link: Link
    channel: int
    device: Device
    claimant: wire.Claimant
    inputs: list
    outputs: list

    def is_open(self):
        return self.link.claims.get(self.channel) is self

    def holder(self, now):
        quiet_ms = (now - self.link.heard) // 1000 if self.is_open() else None
        return wire.holder(self.claimant, quiet_ms, self.link.standing)

    def end(self, now):
        """Closes its channel, and tells it whose claim the device now has."""
        del self.link.claims[self.channel]
        self.link.send(wire.CLOSED, self.channel, self.device.claim.holder(now))

    def output(self, index):
        if index >= len(self.outputs):
            raise wire.Violation("an output that the claim did not list")
        return self.outputs[index], self.device.leases.get(self.outputs[index])


class Gateway:
    """
    `watcher(at, device, output, lease, effect)` hears of each write, "applied" or "expired", and each "lapse".
    `sealer(listed, seal)` gives the id of the substation controller that sealed a list, if one did.
    """

    def __init__(self, devices, watcher, sealer):
        self.devices = {(device.table, device.id): device for device in devices}
        self.watcher, self.sealer = watcher, sealer
        self.revoked = set()
        self.expiries = []
        self.tie_breaker = itertools.count()

    def handle(self, now, link, message):
        """Raises `wire.Violation` if the link must be closed."""
        self.advance(now)
        if self.bars(link):
            raise wire.Violation("its controller is revoked")
        link.heard = now
        name, fields = wire.decode(message)
        getattr(self, f"_{name}")(now, link, *fields)

    def bars(self, link):
        """If so the link must be closed, even if it says nothing more."""
        return link.id in self.revoked

    def close(self, link):
        link.claims.clear()
        link.standing = 0

    def advance(self, now):
        while self.expiries and self.expiries[0][0] <= now:
            at, _, device, name, lease = heapq.heappop(self.expiries)
            if device.leases.get(name) is not lease:
                continue
            if lease.setpoint.expires > at:
                self._schedule(device, name, lease)
            else:
                self._lapse(at, device, name, lease)

    def _lapse(self, at, device, name, lease):
        lease.lapsed = True
        self.watcher(at, device, name, lease, "lapse")
        if device.is_claimed_for(name):
            _say_lapsed(device.claim, device.claim.outputs.index(name), lease.setpoint.version)

    def _schedule(self, device, name, lease):
        heapq.heappush(self.expiries, (lease.setpoint.expires, next(self.tie_breaker), device, name, lease))

    def _find(self, link, channel, name, *lists):
        if any(len(items) > MOST_IN_A_CLAIM for items in lists):
            raise wire.Violation("too many inputs or outputs")
        device = self.devices.get(name)
        if device and device.area == link.area:
            return device
        link.send(wire.UNKNOWN, channel)
        return None

    def _claim(self, now, link, channel, name, claimant, wanted, outputs):
        if channel in link.claims:
            raise wire.Violation("a claim on an open channel")
        if not (device := self._find(link, channel, name, wanted, outputs)):
            return
        fence = device.claim
        if fence and claimant.epoch < fence.claimant.epoch + (fence.link is not link):
            link.send(wire.CLOSED, channel, fence.holder(now))
            return
        device.claim = link.claims[channel] = Claim(link, channel, device, claimant, device.select(wanted), outputs)
        if fence and fence.is_open():
            fence.end(now)
        leases = [device.leases.get(output) for output in outputs]
        held = [wire.some(wire.in_force(lease.setpoint, lease.lapsed)) if lease else wire.NONE for lease in leases]
        link.send(wire.CLAIMED, channel, device.readings(device.claim.inputs) + wire.sequence(held))

    def _peek(self, now, link, channel, name, wanted):
        if device := self._find(link, channel, name, wanted):
            holder = wire.some(device.claim.holder(now)) if device.claim else wire.NONE
            link.send(wire.SEEN, channel, holder + device.readings(device.select(wanted)))

    def _release(self, _now, link, channel):
        link.claims.pop(channel, None)

    def _write(self, now, link, channel, index, setpoint):
        if not (claim := link.claims.get(channel)):
            return
        name, earlier = claim.output(index)
        claim.device.leases[name] = lease = Lease(link.controller, link.id, setpoint, lapsed=setpoint.expires <= now)
        if lease.lapsed:
            if earlier and not earlier.lapsed:
                self._lapse(now, claim.device, name, earlier)
            _say_lapsed(claim, index, setpoint.version)
        else:
            self._schedule(claim.device, name, lease)
        self.watcher(now, claim.device, name, lease, "expired" if lease.lapsed else "applied")

    def _renew(self, _now, link, channel, index, version, expires):
        if not (claim := link.claims.get(channel)):
            return
        _, lease = claim.output(index)
        if not lease or lease.lapsed or lease.setpoint.version != version:
            _say_lapsed(claim, index, version)
            return
        lease.setpoint = lease.setpoint._replace(expires=max(expires, lease.setpoint.expires))
        if version < HONEST_VERSIONS:
            lease.author = link.id

    def _standing(self, _now, link, standing):
        link.standing = standing

    def _ping(self, now, link, token):
        link.send(wire.PONG, token, wire.uint(now))

    def _idle(self, _now, _link):
        pass

    def _revoke(self, now, _link, listed, seal):
        ids = {listed[at : at + 8] for at in range(0, len(listed), 8)}
        if ids <= self.revoked or self.sealer(listed, seal) in {None, *self.revoked}:
            return
        self.revoked |= ids
        for device in self.devices.values():
            self._undo_the_revoked(now, device)

    def _undo_the_revoked(self, now, device):
        if device.claim and self.bars(device.claim.link):
            self.close(device.claim.link)
            device.claim = None
        tainted = [(name, lease) for name, lease in device.leases.items() if lease.author in self.revoked]
        for name, lease in tainted:
            if not lease.lapsed:
                self._lapse(now, device, name, lease)
            del device.leases[name]
        if tainted and device.claim and device.claim.is_open():
            device.claim.end(now)


def _say_lapsed(claim, index, version):
    claim.link.send(wire.LAPSED, claim.channel, bytes([index]) + wire.uint(version))
