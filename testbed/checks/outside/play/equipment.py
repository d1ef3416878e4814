"""The equipment, in a process of its own. It samples every device at 5 Hz, and logs each line to and from the gateways.

It reads its setup, and then orders, as lines of JSON on standard input:
    {"still": true}                                  repeat the last readings, or move again
    {"churn": [FEEDER...]}                           these cross their limit at every sample
    {"flicker": [0, 1, 1...]}                        the relays repeat these samples, each from a place of its own
    {"silent": [DEVICE...], "broken": [DEVICE...]}   these say nothing; these read out of range
    {"wrong": [GATEWAY...]}                          send these some bad lines
"""
import heapq
import json
import os
import random
import select
import socket
import sys
from pathlib import Path

from rig.waiting import now

PERIOD = 0.2


class Spells:
    """Something that is on and off in turn, for seeded lengths of time."""

    def __init__(self, rng, lengths):
        self.rng, self.lengths, self.count, self.until = rng, lengths, 0, 0

    def at(self, t):
        """How many spells have begun. An odd one is on."""
        if t >= self.until:
            self.count += 1
            self.until = t + self.rng.choice(self.lengths)
        return self.count


class World:
    """What the devices measure. It does not respond to setpoints."""

    def __init__(self, setup):
        self.rng = random.Random(setup["seed"])
        self.model, self.origin = setup["model"], now()
        self.still, self.churn, self.silent, self.broken = False, [], [], []
        self.buses = {f: [b for b, row in self.model["bus"].items() if row["feeder"] == f] for f in self.model["feeder"]}
        self.over = {feeder: Spells(self.rng, [1.6, 2.2, 2.8]) for feeder in self.buses}
        self.hot = {relay: Spells(self.rng, [0.9, 1.2, 4.5]) for relay in self.model["relay"]}
        self.flicker, self.beats = False, {relay: 13 * n for n, relay in enumerate(self.model["relay"])}
        self.pulses = dict.fromkeys(self.model["relay"], 0)

    def measure(self, device, t):
        """The device's input and its columns."""
        table, name = device.split("/")
        stamp = int((t - self.origin) * 100)
        if table == "inverter":
            return "power", dict(kw=round(self.model[table][name]["rated_kw"] * self.rng.uniform(0.6, 0.8), 3), stamp=stamp)
        if table == "bus":
            is_over = self._is_over(name, t)
            return "voltage", dict(pu=round(self.rng.uniform(*((1.06, 1.07) if is_over else (1.02, 1.03))), 4), stamp=stamp)
        begins = not self.still and self.rng.random() < 0.15
        self.pulses[name] += begins
        self.beats[name] += 1
        hot = self.flicker[self.beats[name] % len(self.flicker)] if self.flicker else self.hot[name].at(t) % 2
        return "contact", dict(hot=hot, pulse=self.pulses[name], begins=int(begins))

    def _is_over(self, bus, t):
        feeder = self.model["bus"][bus]["feeder"]
        buses = self.buses[feeder]
        if feeder in self.churn:
            return bus == buses[-1] and int(t / PERIOD) % 2 == 1
        spell = self.over[feeder].at(t)
        return spell % 2 == 1 and bus == buses[spell // 2 % len(buses)]


class Link:
    """The equipment of one gateway, and its connection."""

    def __init__(self, name, path, devices, world, log, poller, links):
        self.name, self.path, self.devices = name, path, devices
        self.world, self.log, self.poller, self.links = world, log, poller, links
        self.socket, self.unsent, self.unread = None, b"", b""
        self.readings, self.frozen = {}, False

    def sample(self):
        taken = now()
        if not (self.world.still and self.frozen):
            self.readings = {device: self.world.measure(device, taken) for device in self.devices}
        self.frozen = self.world.still
        if self.socket is None:
            self._connect()
        if self.socket and self._flush():
            readings = [dict(device=device, input=name, values={**values, "pu": 9.9} if device in self.world.broken else values)
                        for device, (name, values) in self.readings.items() if device not in self.world.silent]
            self._send(">", json.dumps(dict(type="readings", taken=taken, readings=readings), separators=(",", ":")))

    def send_wrong_lines(self):
        """Each would put the bus far over its limit, or take its device away, if any of it took effect."""
        good = dict(device=self.name, input="voltage", values=dict(pu=1.4, stamp=1))
        for line in ("not json", "[" * 100000, json.dumps(dict(type="reedings")),
                     json.dumps(dict(type="readings", taken=now() + 60, readings=[good])),
                     json.dumps(dict(type="readings", taken=now(), readings=[good, {**good, "device": "bus/other"}])),
                     json.dumps(dict(type="readings", taken=now(), readings=[{**good, "values": dict(pu=1e300, stamp=1)}]))):
            if self.socket:
                self._send("wrong", line)

    def receive(self):
        try:
            data = self.socket.recv(1 << 20)
        except BlockingIOError:
            return
        except OSError:
            data = b""
        if not data:
            return self._close()
        *lines, self.unread = (self.unread + data).split(b"\n")
        head = f"{now():.4f} {self.name} < ".encode()
        self.log.writelines(head + line + b"\n" for line in lines)
        for write in (json.loads(line) for line in lines if b'"write"' in line):
            shown = {key: write[key] for key in ("device", "output", "value")}
            self.unsent += json.dumps(dict(type="status", status="written", **shown)).encode() + b"\n"
        self._flush()

    def _note(self, mark, text=""):
        self.log.write(f"{now():.4f} {self.name} {mark} {text}\n".encode())

    def _connect(self):
        attempt = socket.socket(socket.AF_UNIX)
        attempt.setblocking(False)
        if attempt.connect_ex(self.path) != 0:
            return attempt.close()
        self.socket, self.links[attempt.fileno()] = attempt, self
        self.poller.register(attempt, select.EPOLLIN)
        self._note("+")
        self._send(">", json.dumps(dict(type="offer", devices=self.devices)))

    def _close(self):
        del self.links[self.socket.fileno()]
        self.socket.close()
        self.socket, self.unsent, self.unread = None, b"", b""
        self._note("-")

    def _send(self, mark, line):
        self._note(mark, line)
        self.unsent += line.encode() + b"\n"
        self._flush()

    def _flush(self):
        try:
            self.unsent = self.unsent and self.unsent[self.socket.send(self.unsent):]
        except OSError:
            pass  # Full, or closed: `receive` will see which.
        return not self.unsent


def main():
    orders = open(0, "rb", buffering=0)
    setup = json.loads(Path(sys.argv[1]).read_text())
    world, poller, by_fd = World(setup), select.epoll(), {}
    poller.register(orders, select.EPOLLIN)
    with open(setup["log"], "wb", buffering=1 << 16) as log:
        links = {name: Link(name, g["socket"], g["devices"], world, log, poller, by_fd) for name, g in setup["gateways"].items()}
        due = sorted((now() + world.rng.uniform(0, PERIOD), name) for name in links)
        while True:
            for fd, _ in poller.poll(max(0, due[0][0] - now())):
                if fd in by_fd:
                    by_fd[fd].receive()
                elif fd == 0:
                    if not (line := orders.readline()):
                        return
                    order = json.loads(line)
                    for name in order.pop("wrong", []):
                        links[name].send_wrong_lines()
                    vars(world).update(order)
            while (lag := now() - due[0][0]) >= 0:
                t, name = due[0]
                if lag > 0.01:
                    log.write(f"{now():.4f} rig late {lag:.3f}\n".encode())
                links[name].sample()
                heapq.heapreplace(due, (t + PERIOD * (1 + lag // PERIOD), name))


if __name__ == "__main__":
    main()
    os._exit(0)
