"""A small cluster of real processes, and equipment for it. It needs a network and processes of its own: see `../rest`."""
import json
import os
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path

from rig import Void

KEEPERS, POLES = ("s1", "s2", "s3"), ("p1", "p2", "p3")
FIRST_PORT = 17400


def now():
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def background(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


def until(holds, seconds):
    end = now() + seconds
    while not (result := holds()) and now() < end:
        time.sleep(0.05)
    return result


def needs(holds, what):
    if not until(holds, 20):
        raise Void(f"never saw {what}")


def write(path, *lines):
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    Path(path).write_text("\n".join(lines) + "\n")


def shell(line):
    return subprocess.run(line, shell=True, check=True, capture_output=True, text=True).stdout


def packet_rate(seconds):
    def count():
        return int(next(line for line in open("/proc/net/dev") if "lo:" in line).split(":")[1].split()[1])
    before, began = count(), now()
    time.sleep(seconds)
    return round((count() - before) / (now() - began))


class Cluster:
    """Three keepers and three poles in one area, and `abroad` in another. It lives in the current folder.

    Each of `tables` is the lines of a file of the grid. Each row of the first has a gateway."""

    def __init__(self, poletop, program, abroad=(), **tables):
        self.poletop, self.processes, self.environment = poletop, {}, {}
        rows = [f"{name},a,substation" for name in KEEPERS] + [f"{name},a,pole" for name in POLES] + [f"{name},b,pole" for name in abroad]
        self.controllers = [*KEEPERS, *POLES, *abroad]
        write("grid/controller.csv", "id,substation,kind,address", *(f"{row},127.0.0.1:{FIRST_PORT + n}" for n, row in enumerate(rows)))
        for name, lines in tables.items():
            write(f"grid/{name}.csv", *lines)
        self.kind, lines = next(iter(tables.items()))
        self.gateways = [line.split(",")[0] for line in lines[1:]]
        write("first.rules", program)
        self.must("init grid")

    def folder(self, name):
        return Path(f"cluster/controllers/{name}" if name in self.controllers else f"cluster/gateways/{self.kind}/{name}")

    def up(self):
        self.start(*self.controllers, *self.gateways)
        self.must("deploy first.rules --grid cluster/grid")
        return self

    def start(self, *names):
        for name in names:
            kind = "node" if name in self.controllers else "gateway"
            with open(f"{name}.log", "a") as log:
                self.processes[name] = subprocess.Popen([self.poletop, kind, self.folder(name) / f"{kind}.toml"], stdout=log, stderr=log,
                                                        env=os.environ | self.environment)

    def serve(self, name, line):
        """Starts a command that stays, with the role `operate`. Gives its output."""
        self.processes[name] = subprocess.Popen([self.poletop, *line.split(), "--profile", "cluster/operators/operate.toml"],
                                                stdout=subprocess.PIPE, stderr=open(f"{name}.log", "a"), text=True)
        return self.processes[name].stdout

    def send(self, how, *names):
        for name in names:
            self.processes[name].send_signal(how)

    def kill(self, *names):
        self.send(signal.SIGKILL, *names)
        for name in names:
            self.processes.pop(name).wait()

    def cut(self, some, others):
        a, b = (",".join(str(FIRST_PORT + self.controllers.index(name)) for name in names) for names in (some, others))
        rules = "".join(f"udp sport {{{x}}} udp dport {{{y}}} drop; " for x, y in ((a, b), (b, a)))
        shell(f"echo 'table ip t {{ chain c {{ type filter hook input priority 0; {rules}}}; }}' | nft -f -")

    def heal(self):
        shell("nft flush ruleset")

    def run(self, line, role="administer"):
        return subprocess.run([self.poletop, *line.split()], env=os.environ | {"POLETOP_PROFILE": f"cluster/operators/{role}.toml"},
                              capture_output=True, text=True)

    def must(self, line):
        done = self.run(line)
        if done.returncode:
            raise Void(f"`{line}` failed: {done.stdout} {done.stderr}")
        return done.stdout


class Equipment:
    """A client of a gateway's socket. It keeps sending `readings`, which is {(device, input): values}, or a function that gives that."""

    def __init__(self, cluster, gateway, readings):
        self.path, self.readings, self.period, self.writes = str(cluster.folder(gateway) / "data/equipment.sock"), readings, 0.2, []
        self.devices = sorted({device for device, _ in readings})
        background(self._run)

    @property
    def value(self):
        return self.writes[-1]["value"] if self.writes else None

    def _run(self):
        while True:
            try:
                with socket.socket(socket.AF_UNIX) as link:
                    link.connect(self.path)
                    link.sendall(json.dumps({"type": "offer", "devices": self.devices}).encode() + b"\n")
                    background(self._listen, link)
                    while True:
                        taken, readings = now(), self.readings() if callable(self.readings) else self.readings
                        rows = [{"device": device, "input": name, "values": values} for (device, name), values in list(readings.items())]
                        link.sendall(json.dumps({"type": "readings", "taken": taken, "readings": rows}).encode() + b"\n")
                        time.sleep(self.period)
            except OSError:
                time.sleep(0.05)

    def _listen(self, link):
        try:
            with link.makefile() as lines:
                for line in map(json.loads, lines):
                    if line["type"] == "write":
                        self.writes.append(line | {"at": now()})
        except (OSError, ValueError):
            pass
