"""Delays, loses, repeats and queues packets.

A node is known at an address where the relay listens, and itself listens at the next port. Each packet is held, and then
sent on from its sender's known address.
"""

import contextlib
import heapq
import itertools
import json
import mmap
import os
import random
import select
import socket
import subprocess
import sys
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import asdict, dataclass, field
from math import inf

from .processes import Helper
from .waiting import background, now

Address = tuple[str, int]
# How often it looks at the clock when it has nothing to do.
PULSE_S = 0.01
# What would wait longer for a narrow link is dropped.
QUEUE_S = 4


@dataclass(frozen=True)
class Links:
    delay_s: float = 0
    jitter_s: float = 0
    loss: float = 0
    duplicate: float = 0
    # The share of packets that are held back, each for up to `hold_s`.
    held: float = 0
    hold_s: float = 0
    # The share that a stranger sends again up to 6 s later, some of them altered.
    echoes: float = 0
    # By host: a further delay to and from it, and the bytes a second that its link carries each way.
    slower_s: Mapping[str, float] = field(default_factory=dict)
    rates: Mapping[str, float] = field(default_factory=dict)


PERFECT = Links()
STANDARD = Links(delay_s=0.02, jitter_s=0.01, loss=0.01)


class Relay:
    """`blocked` has pairs of a sender and a receiver."""

    def __init__(self, addresses: Sequence[Address], seed: int | None = None) -> None:
        self.links, self.random, self.is_done = PERFECT, random.Random(seed), False
        self.blocked: frozenset[tuple[Address, Address]] = frozenset()
        self.doors = {address: socket.socket(type=socket.SOCK_DGRAM) for address in addresses}
        for address, door in self.doors.items():
            door.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
            door.setblocking(False)
            door.bind(address)
        # When each narrow link is next free, inwards and outwards. Forked workers share this.
        self._places = {host: 2 * n for n, (host, _) in enumerate(addresses)}
        self._free_at = memoryview(mmap.mmap(-1, 16 * len(addresses))).cast("d")
        self._held: list[tuple[float, int, Address, Address, bytes]] = []
        self._numbers = itertools.count()

    def carry(self, receivers: Iterable[Address], note_turn: Callable[[float, float], None]) -> None:
        """Carries what is sent to these. `note_turn` is told when each turn was due, and when it came."""
        poller, by_fd, at = select.epoll(), {self.doors[it].fileno(): it for it in receivers}, now()
        for fd in by_fd:
            poller.register(fd, select.EPOLLIN)
        while not self.is_done:
            due = min(at + PULSE_S, self._held[0][0] if self._held else inf)
            ready, at = poller.poll(max(0, due - now())), now()
            note_turn(due, at)
            for receiver in (by_fd[fd] for fd, _ in ready):
                with contextlib.suppress(OSError):
                    while True:
                        data, (host, port) = self.doors[receiver].recvfrom(65536)
                        self._take((host, port - 1), receiver, data, at)
            while self._held and self._held[0][0] <= at:
                _, _, sender, (host, port), data = heapq.heappop(self._held)
                with contextlib.suppress(OSError):
                    (self.doors.get(sender) or self.doors[host, port]).sendto(data, (host, port + 1))

    def _take(self, sender: Address, receiver: Address, data: bytes, at: float) -> None:
        links, draw = self.links, self.random.random
        if (sender, receiver) in self.blocked or draw() < links.loss:
            return
        wait = links.delay_s
        if links.slower_s or links.rates:
            for way, (host, _) in enumerate((receiver, sender)):
                wait += links.slower_s.get(host, 0) + self._queue(host, way, links.rates.get(host), len(data), at)
            if wait == inf:
                return
        for _ in range(1 + (draw() < links.duplicate)):
            due = at + wait + draw() * links.jitter_s + (draw() < links.held) * draw() * links.hold_s
            heapq.heappush(self._held, (due, next(self._numbers), sender, receiver, data))
        if links.echoes and draw() < links.echoes:
            due, again = at + self.random.choice([0, 0.1, 1, 3, 6]), data if draw() < 0.7 else self._altered(data)
            heapq.heappush(self._held, (due, next(self._numbers), sender, receiver, again))

    def _queue(self, host: str, way: int, rate: float | None, size: int, at: float) -> float:
        """How long a packet waits for that host's link."""
        if not rate:
            return 0
        place = self._places[host] + way
        free = max(at, self._free_at[place]) + (size + 28) / rate
        if free - at > QUEUE_S:
            return inf
        self._free_at[place] = free
        return free - at

    def _altered(self, data: bytes) -> bytes:
        altered = bytearray(data or b"0")
        altered[self.random.randrange(len(altered))] ^= 1 << self.random.randrange(8)
        return bytes(altered)


class Relays(Helper):
    """A relay in so many processes of its own. Once a second, each tells `note_lag` the most that it was late."""

    def __init__(self, hosts: Iterable[str], port: int, workers: int, note_lag: Callable[[float], None]) -> None:
        super().__init__(__name__, str(workers), str(port), *hosts, stdout=subprocess.PIPE)
        background(self._listen, note_lag)

    def set(self, links: Links) -> None:
        self.tell(asdict(links))

    def _listen(self, note_lag: Callable[[float], None]) -> None:
        for line in self.process.stdout or ():
            note_lag(float(line))


def _work(relay: Relay, receivers: Sequence[Address], orders: int) -> None:
    worst, report_at = 0.0, now()

    def obey() -> None:
        with open(orders) as lines:
            for order in lines:
                relay.links = Links(**json.loads(order))
        relay.is_done = True

    def note_turn(due: float, at: float) -> None:
        nonlocal worst, report_at
        worst = max(worst, at - due)
        if at >= report_at:
            # Its reader may have ended a moment before its orders do.
            with contextlib.suppress(BrokenPipeError):
                os.write(1, f"{worst:.3f}\n".encode())
            worst, report_at = 0, at + 1

    relay.random.seed()
    background(obey)
    relay.carry(receivers, note_turn)


def _serve(workers: int, addresses: list[Address]) -> None:
    relay = Relay(addresses)
    pipes: list[int] = []
    for worker in range(workers):
        orders, pipe = os.pipe()
        pipes.append(pipe)
        if os.fork() == 0:
            for each in pipes:
                os.close(each)
            return _work(relay, addresses[worker::workers], orders)
    for order in sys.stdin.buffer:
        for pipe in pipes:
            os.write(pipe, order)


if __name__ == "__main__":
    _serve(int(sys.argv[1]), [(host, int(sys.argv[2])) for host in sys.argv[3:]])
