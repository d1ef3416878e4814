"""Nodes that each have a host of their own, so that the links between them can be slowed and cut."""

import contextlib
import os
import random
import subprocess
import sys
from collections.abc import Callable, Iterable, Mapping, Sequence

from ..cluster import PORT, Cluster
from ..equipment import Equipment, Readings
from ..links import drop
from ..story import background, now

LOSS = {"clean": 0, "standard": 0.01}
HOSTS = [f"127.11.1.{n}" for n in range(1, 121)]


class Network(Cluster):
    """`controllers` gives each one's "area,kind". Links other than `direct` go through the relay."""

    def __init__(self, poletop: str, controllers: Mapping[str, str], links: str = "direct") -> None:
        super().__init__(poletop, (), ())
        self.runs_edge, self.is_relayed = True, links != "direct"
        self.hosts: dict[str, str] = {}
        self.lags: list[list[tuple[float, float]]] = [[]]
        self.add(controllers)
        if self.is_relayed:
            command = [sys.executable, "-m", "rig.relay", str(LOSS[links]), *HOSTS]
            relay = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
            with contextlib.suppress(PermissionError):
                os.setpriority(os.PRIO_PROCESS, relay.pid, -15)
            background(self._note_lags, relay.stdout)

    def _note_lags(self, lines: Iterable[str]) -> None:
        for at, lag in map(str.split, lines):
            self.lags[0].append((float(at), float(lag)))

    def add(self, controllers: Mapping[str, str]) -> None:
        for name, row in controllers.items():
            self.areas[name], self.kinds[name] = row.split(",")
            self.addresses[name] = f"{self.host(name)}:{PORT}"
        self.controllers = list(self.addresses)

    def host(self, node: str) -> str:
        return self.hosts.setdefault(node, HOSTS[len(self.hosts)])

    def start(self, *nodes: str) -> None:
        for node in nodes:
            self.configure(node, listen=f"{self.host(node)}:{PORT + self.is_relayed}", trust_clock="/" in node or None)
            super().start(node)

    def equip(
        self,
        gateway: str,
        devices: Iterable[str],
        measure: Callable[[], Readings],
        period: float = 0.2,
        at_once: bool = False,
    ) -> None:
        """It samples to a beat of its own, or else `at_once` on each new connection."""
        first = None if at_once else now() + random.uniform(0, period)
        self.lags.append(Equipment(self, gateway, devices, measure, period, first).lags)

    def cut(self, some: Sequence[str], others: Sequence[str] = (), both_ways: bool = True) -> None:
        others = others or [it for it in self.hosts if it not in some]
        a, b = ("{ " + ", ".join(map(self.host, it)) + " }" for it in (some, others))
        drop(*(f"ip saddr {x} ip daddr {y} udp dport {PORT}" for x, y in [(a, b), (b, a)][: 1 + both_ways]))

    def isolate(self, nodes: Sequence[str]) -> None:
        """These hear nobody, not even each other, and nobody hears them."""
        self.cut(nodes, list(self.hosts))

    def lateness(self, since: float, end: float) -> float:
        """The most that the rig's own equipment or relay was late in that time."""
        return max((lag for lags in self.lags for at, lag in lags if since <= at <= end + 1), default=0)
