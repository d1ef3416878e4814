"""A relay between all the nodes' UDP sockets, which delays, loses, repeats and partitions.

Each node listens on a private port, and is known to the others by a public one, which is the relay's.
"""

import heapq
import os
import random
import select
import socket
import threading
from dataclasses import dataclass

from record import now

PUBLIC, PRIVATE = 7400, 8400
# How often the relay looks at the clock when it has nothing to do, and how late it must be to call that a stall.
PULSE_S = 0.01
STALL_S = 0.02


@dataclass
class Links:
    delay_s: float = 0
    jitter_s: float = 0
    loss: float = 0
    duplicate: float = 0
    # The share of packets that are held back, each for up to `hold_s`.
    held: float = 0
    hold_s: float = 0


PERFECT = Links()
STANDARD = Links(delay_s=0.02, jitter_s=0.01, loss=0.01)
HARSH = Links(delay_s=0.1, jitter_s=0.1, loss=0.1)
# Some packets come after the leases that they could grant have ended.
SHUFFLING = Links(delay_s=0.02, jitter_s=0.01, loss=0.01, duplicate=0.2, held=0.25, hold_s=2.5)


class Network(threading.Thread):
    def __init__(self, names, record, seed):
        super().__init__(daemon=True)
        # An address of its own, so that nothing else takes a port while its node is down.
        self.host = "127.{}.{}.{}".format(*(byte | first for byte, first in zip(os.getpid().to_bytes(3, "big"), (64, 0, 0))))
        self.names, self.record, self.random = names, record, random.Random(seed)
        self.links, self.blocked, self.in_flight, self.is_done = PERFECT, frozenset(), [], False
        self.sockets = [socket.socket(type=socket.SOCK_DGRAM) for _ in names]
        for place, each in enumerate(self.sockets):
            each.bind((self.host, PUBLIC + place))

    def public(self, name):
        return f"{self.host}:{PUBLIC + self.names.index(name)}"

    def private(self, name):
        return f"{self.host}:{PRIVATE + self.names.index(name)}"

    def mute(self, *side):
        """These still hear the rest, but are not heard."""
        self.blocked |= {(inner, outer) for inner in side for outer in self.names if outer not in side}

    def deafen(self, *side):
        """These are still heard by the rest, but do not hear them."""
        self.blocked |= {(outer, inner) for inner in side for outer in self.names if outer not in side}

    def cut_off(self, *side):
        self.mute(*side)
        self.deafen(*side)

    def heal(self):
        self.blocked = frozenset()

    def run(self):
        while not self.is_done:
            due = min([now() + PULSE_S] + [packet[0] for packet in self.in_flight[:1]])
            for each in select.select(self.sockets, [], [], max(0, due - now()))[0]:
                data, (_, port) = each.recvfrom(2048)
                self.launch(port - PRIVATE, self.sockets.index(each), data)
            if now() > due + STALL_S:
                self.record.stalls.append((due, now()))
            while self.in_flight and self.in_flight[0][0] <= now():
                _, sender, receiver, data = heapq.heappop(self.in_flight)
                self.sockets[sender].sendto(data, (self.host, PRIVATE + receiver))

    def launch(self, sender, receiver, data):
        links, draw = self.links, self.random.random
        if (self.names[sender], self.names[receiver]) in self.blocked or draw() < links.loss:
            return
        for _ in range(1 + (draw() < links.duplicate)):
            delay = links.delay_s + draw() * links.jitter_s + (draw() < links.held) * draw() * links.hold_s
            heapq.heappush(self.in_flight, (now() + delay, sender, receiver, data))
