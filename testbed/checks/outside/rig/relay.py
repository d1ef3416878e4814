"""Delay, in a few processes of its own.

Every node is known at ADDRESS:PORT, where this listens, and itself listens at the next port. A packet is held, and then
sent on from its sender's known address. Each line on standard input is a new `[LEAST, MOST, ECHOES, {ADDRESS: MORE}, {ADDRESS: RATE}]`:
the delay in seconds, the share of packets that a stranger sends again later, and the further delay to and from some nodes.
A node with a rate, in bytes a second, has a queue each way. Each second, each process prints its worst lag.
"""
import heapq
import itertools
import json
import mmap
import os
import random
import select
import socket
import sys
from math import inf
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent))
from record import now

WORKERS = 4
QUEUE_S = 4  # What would wait longer is dropped.


def altered(data):
    data = bytearray(data or b"0")
    data[random.randrange(len(data))] ^= 1 << random.randrange(8)
    return data


def queued(line, place, size, t):
    """How long this packet waits for a narrow link. `line` has each link's rate, and when it is next free."""
    if not line[place]:
        return 0
    free = max(t, line[place + 1]) + (size + 28) / line[place]
    if free - t > QUEUE_S:
        return inf
    line[place + 1] = free
    return free - t


def carry(own, doors, port, delay, line):
    """Carries the packets that are sent to the `own` addresses, until `delay` is negative."""
    places = {address: 3 + n for n, address in enumerate(doors)}
    poller, by_fd = select.epoll(), {}
    for address in own:
        poller.register(doors[address], select.EPOLLIN)
        by_fd[doors[address].fileno()] = doors[address], (address, port + 1)
    held, numbers, lag, report_at = [], itertools.count(), 0, now()
    while delay[0] >= 0:
        ready = poller.poll(max(0, held[0][0] - now()) if held else 0.1)
        t = now()
        for fd, _ in ready:
            door, to = by_fd[fd]
            try:
                while True:
                    data, (source, _) = door.recvfrom(65536)
                    due = t + random.uniform(delay[0], delay[1]) + delay[places[to[0]]] + (delay[places[source]] if source in places else 0)
                    due += queued(line, 4 * places[to[0]], len(data), t) + (queued(line, 4 * places[source] + 2, len(data), t) if source in places else 0)
                    if due == inf:
                        continue
                    heapq.heappush(held, (due, next(numbers), doors.get(source, door), data, to))
                    if random.random() < delay[2]:
                        again = data if random.random() < 0.7 else altered(data)
                        heapq.heappush(held, (t + random.choice([0, 0.1, 1, 3, 6]), next(numbers), doors.get(source, door), again, to))
            except OSError:
                pass
        while held and held[0][0] <= t:
            due, _, door, data, to = heapq.heappop(held)
            lag = max(lag, t - due)
            try:
                door.sendto(data, to)
            except OSError:
                pass
        if t >= report_at:
            os.write(1, json.dumps(dict(lag=round(lag, 3))).encode() + b"\n")
            lag, report_at = 0, t + 1


def main(port, addresses):
    doors = {address: socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for address in addresses}
    for address, door in doors.items():
        door.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
        door.setblocking(False)
        door.bind((address, port))
    delay = memoryview(mmap.mmap(-1, 8 * (3 + len(doors)))).cast("d")  # shared with the workers
    line = memoryview(mmap.mmap(-1, 32 * (3 + len(doors)))).cast("d")
    for worker in range(WORKERS):
        if os.fork() == 0:
            return carry(addresses[worker::WORKERS], doors, port, delay, line)
    for order in sys.stdin:
        delay[0], delay[1], delay[2], more, rates = json.loads(order)
        for n, address in enumerate(doors):
            delay[3 + n] = more.get(address, 0)
            line[4 * (3 + n)] = line[4 * (3 + n) + 2] = rates.get(address, 0)
    delay[0] = -1


if __name__ == "__main__":
    main(int(sys.argv[1]), sys.argv[2:])
