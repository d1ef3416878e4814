"""The links between nodes that each have a host of their own: cuts by nftables, and delay and loss by the relay.

It needs a network namespace of one's own.
"""

import os
import random
import socket
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import replace
from typing import Any

from . import Void
from .cluster import PORT, Cluster
from .links import drop, drop_too
from .relay import PERFECT, STANDARD, Links, Relays
from .waiting import now

LINKS = {
    "direct": PERFECT,
    "clean": replace(STANDARD, loss=0),
    "standard": STANDARD,
    "harsh": Links(delay_s=0.1, jitter_s=0.1, loss=0.07),
}
MOST_NODES = 120


def address(number: int, is_spare: bool = False) -> str:
    """A loopback address for each node, so that the network can tell them apart, and a spare one."""
    return f"127.{11 + is_spare}.{1 + number // 250}.{1 + number % 250}"


def _share(percent: float) -> str:
    return f"udp dport {PORT}" + f" numgen random mod 100 < {percent:.0f}" * (percent < 100)


class Network:
    """`hosts` has each node's, and may gain `spares` later. `note` is told of each fault, and of the relay's lag."""

    def __init__(
        self,
        hosts: Mapping[str, str],
        spares: Iterable[str],
        links: str,
        note: Callable[..., None] = lambda *_, **__: None,
        workers: int = 4,
    ) -> None:
        self.hosts, self.links, self.note = hosts, links, note
        self.lags: list[tuple[float, float]] = []
        self.relay = Relays([*hosts.values(), *spares], PORT, workers, self._note_lag) if links != "direct" else None
        self._begin(links)

    def listen_port(self) -> int:
        return PORT + 1 if self.relay else PORT

    def cut(self, senders: Sequence[str], receivers: Sequence[str], both_ways: bool = True, percent: int = 100) -> None:
        """Drops that share of the packets from any of `senders` to any of `receivers`, as well as those that were."""
        self.note("cut", senders=senders, receivers=receivers, both_ways=both_ways, percent=percent)
        drop_too(*self.between(senders, receivers, both_ways, percent))

    def between(self, some: Iterable[str], others: Iterable[str], both_ways: bool, percent: int = 100) -> list[str]:
        a, b = ("{ " + ", ".join(self.hosts[node] for node in nodes) + " }" for nodes in (some, others))
        return [f"ip saddr {x} ip daddr {y} {_share(percent)}" for x, y in [(a, b), (b, a)][: 1 + both_ways]]

    def isolate(self, nodes: Sequence[str], both_ways: bool = True) -> None:
        self.cut(nodes, [node for node in self.hosts if node not in nodes], both_ways)

    def set_links(self, links: str) -> None:
        """Gives every link this delay and loss, and ends all cuts. With no relay there is only the loss."""
        loss = 0 if self.relay else LINKS[links].loss
        drop(*[_share(100 * loss)] * bool(loss))
        self._begin(links)

    def heal(self) -> None:
        self.set_links(self.links)

    def slow(self, nodes: Iterable[str], seconds: float) -> None:
        """Adds this delay to every packet to or from these nodes. It replaces any earlier one."""
        self.slow_each(dict.fromkeys(nodes, seconds))

    def slow_each(self, delays: Mapping[str, float]) -> None:
        self.note("slow", nodes=list(delays), seconds=max(delays.values()))
        self._trouble(slower_s={self.hosts[node]: seconds for node, seconds in delays.items()})

    def echo(self, share: float) -> None:
        self.note("echo", share=share)
        self._trouble(echoes=share)

    def cap(self, node: str, kbyte_s: int) -> None:
        """Drops what this node sends or is sent beyond that rate."""
        self.note("cap", node=node, kbyte_s=kbyte_s)
        beyond = f"udp dport {PORT} limit rate over {kbyte_s} kbytes/second"
        drop_too(*(f"ip {end} {self.hosts[node]} {beyond}" for end in ("saddr", "daddr")))

    def queue(self, nodes: Sequence[str], kbyte_s: float) -> None:
        """What these nodes send or are sent beyond that rate waits."""
        self.note("queue", nodes=nodes, kbyte_s=kbyte_s)
        self._trouble(rates={self.hosts[node]: 1000 * kbyte_s for node in nodes})

    def send_garbage(self, nodes: Sequence[str]) -> None:
        self.note("garbage", nodes=nodes)
        with socket.socket(type=socket.SOCK_DGRAM) as stranger:
            for node in nodes:
                for _ in range(50):
                    garbage = os.urandom(random.choice([0, 1, 17, 200, 1200]))
                    stranger.sendto(garbage, (self.hosts[node], self.listen_port()))

    def _begin(self, links: str) -> None:
        self.note("links", links=links)
        if self.relay:
            self.relay.set(LINKS[links])

    def _trouble(self, **how: Any) -> None:
        if not self.relay:
            raise Void("this fault needs the relay: use standard links")
        self.relay.set(replace(LINKS[self.links], **how))

    def _note_lag(self, lag: float) -> None:
        self.note("relay", lag=lag)
        self.lags.append((now(), lag))


class Spread(Cluster):
    """A cluster on such a network. `controllers` gives each one's "area,kind"."""

    def __init__(self, poletop: str, controllers: Mapping[str, str], links: str, workers: int = 1) -> None:
        super().__init__(poletop, (), ())
        self.hosts: dict[str, str] = {}
        self.network = Network(self.hosts, map(address, range(MOST_NODES)), links, workers=workers)
        self.add(controllers)

    def add(self, controllers: Mapping[str, str]) -> None:
        for name, row in controllers.items():
            self.areas[name], self.kinds[name] = row.split(",")
            self.addresses[name] = f"{self.host(name)}:{PORT}"
        self.controllers = list(self.addresses)

    def host(self, node: str) -> str:
        return self.hosts.setdefault(node, address(len(self.hosts)))

    def start(self, *nodes: str) -> None:
        for node in nodes:
            self.configure(node, listen=f"{self.host(node)}:{self.network.listen_port()}")
            super().start(node)
