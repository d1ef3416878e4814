"""A process that holds each packet for 20 to 30 ms, and loses some. Its arguments are the loss and the nodes' hosts.

Each node is known at PORT and listens at the next. Once a second this prints the time, and the most that it was late.
"""

import contextlib
import heapq
import itertools
import random
import select
import socket
import sys

from .cluster import PORT
from .story import now


def relay(loss: float, hosts: list[str]) -> None:
    doors = {host: socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for host in hosts}
    host_of, poller = {door.fileno(): host for host, door in doors.items()}, select.epoll()
    for host, door in doors.items():
        door.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
        door.setblocking(False)
        door.bind((host, PORT))
        poller.register(door, select.EPOLLIN)
    held: list[tuple[float, int, socket.socket, bytes, str]] = []
    numbers, worst, told = itertools.count(), 0.0, now()
    while True:
        ready, at = poller.poll(max(0, held[0][0] - now()) if held else 0.1), now()
        for host in (host_of[fd] for fd, _ in ready):
            with contextlib.suppress(OSError):
                while True:
                    data, (source, _) = doors[host].recvfrom(65536)
                    if random.random() >= loss:
                        due = at + random.uniform(0.02, 0.03)
                        heapq.heappush(held, (due, next(numbers), doors.get(source, doors[host]), data, host))
        while held and held[0][0] <= at:
            due, _, door, data, host = heapq.heappop(held)
            worst = max(worst, at - due)
            with contextlib.suppress(OSError):
                door.sendto(data, (host, PORT + 1))
        if at > told + 1:
            print(at, worst, flush=True)
            worst, told = 0, at


if __name__ == "__main__":
    relay(float(sys.argv[1]), sys.argv[2:])
