"""Nodes that each have a host of their own, so that the links between them can be slowed and cut."""

import random
from collections.abc import Callable, Iterable, Mapping, Sequence

from ..equipment import Equipment, Readings
from ..links import drop
from ..network import Spread
from ..story import now


class Network(Spread):
    """Poles and gateways run `poletop-edge`, and gateways trust their clocks. A cut replaces the last."""

    def __init__(self, poletop: str, controllers: Mapping[str, str], links: str = "direct") -> None:
        super().__init__(poletop, controllers, links)
        self.runs_edge, self.lags = True, [self.network.lags]

    def start(self, *nodes: str) -> None:
        for node in nodes:
            self.configure(node, trust_clock="/" in node or None)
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
        # A node that has yet to start has no host.
        for node in (*some, *others):
            self.host(node)
        drop(*self.network.between(some, others, both_ways))

    def isolate(self, nodes: Sequence[str]) -> None:
        """These hear nobody, not even each other, and nobody hears them."""
        self.cut(nodes, list(self.hosts))

    def lateness(self, since: float, end: float) -> float:
        """The most that the rig's own equipment or relay was late in that time."""
        return max((lag for lags in self.lags for at, lag in lags if since <= at <= end + 1), default=0)
