"""Six controllers and six gateways behind a relay, set up as docs/operations.md and docs/gateway.md say."""

import signal
from collections.abc import Mapping, Sequence
from pathlib import Path

from record import FEEDERS, Record
from rig.cluster import PORT, Cluster, own_host
from rig.relay import Links, Relay
from rig.waiting import background, now

KEEPERS = ["s1", "s2", "s3"]
POLES = ["p1", "p2", "p3"]
FEEDER_HEADS = {"f1": "s1", "f2": "s2"}
# The pole p2 serves both feeders.
CONTROLLER_OF = {"b1": "p1", "b2": "p1", "b3": "p2", "b4": "p2", "b5": "p3", "b6": "s2"}
GATEWAYS = list(CONTROLLER_OF)
EVERYONE = KEEPERS + POLES + GATEWAYS
# How late the relay must be to call that a stall.
STALL_S = 0.02


def feeder_tables(feeders: Mapping[str, Sequence[str]], controller_of: Mapping[str, str]) -> dict[str, list[str]]:
    """`feeders` has each one's buses in order of place, and `controller_of` has every bus and feeder."""
    places = [(bus, feeder, 10000 ** buses.index(bus)) for feeder, buses in feeders.items() for bus in sorted(buses)]
    return {
        "feeder": ["id,controller", *(f"{feeder},{controller_of[feeder]}" for feeder in feeders)],
        "bus": ["id,feeder,controller,place", *(f"{bus},{it},{controller_of[bus]},{at}" for bus, it, at in places)],
    }


class Network(Relay):
    """It runs in the checker's own process, so that it is held up whenever the equipment is."""

    def __init__(self, record: Record, links: Links, seed: int) -> None:
        self.address = {name: (own_host(), PORT + 2 * n) for n, name in enumerate(EVERYONE)}
        super().__init__(list(self.address.values()), seed)
        self.links, self.stalls = links, record.stalls
        background(self.carry, self.address.values(), self._note_turn)

    def mute(self, *side: str) -> None:
        """These still hear the rest, but are not heard."""
        self.blocked |= {(self.address[a], self.address[b]) for a in side for b in EVERYONE if b not in side}

    def deafen(self, *side: str) -> None:
        """These are still heard by the rest, but do not hear them."""
        self.blocked |= {(self.address[b], self.address[a]) for a in side for b in EVERYONE if b not in side}

    def cut_off(self, *side: str) -> None:
        self.mute(*side)
        self.deafen(*side)

    def heal(self) -> None:
        self.blocked = frozenset()

    def _note_turn(self, due: float, at: float) -> None:
        if at > due + STALL_S:
            self.stalls.append((due, at))


class Stage(Cluster):
    """A gateway is known by its bus's name. Each spell in which one is dead or paused goes in the record."""

    gateway_table, is_tethered = "bus", True

    def __init__(self, poletop: str, folder: Path, seen: Record, network: Network, gateway_link: str) -> None:
        super().__init__(poletop, KEEPERS, POLES, folder)
        # With `local` gateways each pole computes a site, so every fault of the schedules hits one.
        self.seen, self.network, self.gateway_link = seen, network, gateway_link
        self.out_since: dict[str, float] = {}
        self.addresses = {name: "{}:{}".format(*network.address[name]) for name in self.controllers}
        self.lay_out(feeder_tables(FEEDERS, FEEDER_HEADS | CONTROLLER_OF))
        for name, (host, port) in network.address.items():
            self.configure(name, listen=f"{host}:{port + 1}")

    def start(self, *nodes: str) -> None:
        for name in nodes:
            super().start(name)
            self._note_back(name)

    def kill(self, *names: str, how: int = signal.SIGKILL) -> None:
        self._note_out(*names)
        if dead := self.dead():
            raise RuntimeError(f"these had died unasked, with these statuses: {dead}")
        self.send(how, *names)
        for name in names:
            if (status := self.wait(name)) and how == signal.SIGTERM:
                raise RuntimeError(f"{name} stopped with status {status}")

    def pause(self, *names: str) -> None:
        self._note_out(*names)
        super().pause(*names)

    def resume(self, *names: str) -> None:
        for name in names:
            super().resume(name)
            self._note_back(name)

    def _note_out(self, *names: str) -> None:
        for name in names:
            self.out_since.setdefault(name, now())

    def _note_back(self, name: str) -> None:
        if (since := self.out_since.pop(name, None)) and name in GATEWAYS:
            self.seen.outages[name].append((since, now()))
