"""Real controllers and gateways on loopback, set up as docs/operations.md and docs/gateway.md say."""

import shutil
import signal
import socket
import subprocess
from contextlib import ExitStack

from record import FEEDERS, now

KEEPERS = ["s1", "s2", "s3"]
POLES = ["p1", "p2", "p3"]
FEEDER_HEADS = {"f1": "s1", "f2": "s2"}
# The pole p2 serves both feeders.
CONTROLLER_OF = {"b1": "p1", "b2": "p1", "b3": "p2", "b4": "p2", "b5": "p3", "b6": "s2"}
GATEWAYS = list(CONTROLLER_OF)


def free_ports(count):
    """Ports that are free for TCP and UDP. They are below those that the kernel gives to sockets that name none."""
    ports, port = [], 20000 + int(now() * 1000) % 10000
    while len(ports) < count:
        port += 1
        with ExitStack() as sockets:
            try:
                for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
                    sockets.enter_context(socket.socket(type=kind)).bind(("127.0.0.1", port))
                ports.append(port)
            except OSError:
                pass
    return ports


def write_grid(folder):
    names = KEEPERS + POLES
    tables = {
        "controller": ["id,substation,kind,address"] + [
            f"{name},a,{'pole' if name in POLES else 'substation'},127.0.0.1:{port}"
            for name, port in zip(names, free_ports(len(names)))],
        "feeder": ["id,controller"] + [f"{feeder},{head}" for feeder, head in FEEDER_HEADS.items()],
        "bus": ["id,feeder,controller,place"] + [
            f"{bus},{feeder},{CONTROLLER_OF[bus]},{10000 ** place}"
            for feeder, buses in FEEDERS.items() for place, bus in enumerate(buses)],
    }
    folder.mkdir()
    for name, lines in tables.items():
        (folder / f"{name}.csv").write_text("\n".join(lines) + "\n")


class Cluster:
    """A controller is known by its name, and a gateway by its bus's. All of them end if this process does."""

    def __init__(self, poletop, folder, record):
        self.poletop, self.folder, self.record = poletop, folder, record
        self.processes, self.out_since = {}, {}
        write_grid(folder / "grid")
        subprocess.run([poletop, "init", "grid", "--out", "cluster"], cwd=folder, check=True, stdout=subprocess.DEVNULL)

    def home(self, name):
        return self.folder / "cluster" / ("gateways/bus" if name in GATEWAYS else "controllers") / name

    def start(self, *names):
        for name in names:
            kind = "gateway" if name in GATEWAYS else "node"
            command = [self.poletop, kind, f"{kind}.toml", "--exit-with-parent"]
            with open(self.folder / f"{name}.log", "a") as log:
                self.processes[name] = subprocess.Popen(command, cwd=self.home(name), stdin=subprocess.PIPE, stderr=log)
            self.note_back(name)

    def kill(self, *names):
        for name in names:
            self.note_out(name)
            if (status := self.processes[name].poll()) is not None:
                raise RuntimeError(f"{name} had died unasked, with status {status}")
            self.processes[name].kill()
        for name in names:
            self.processes.pop(name).communicate()

    def pause(self, *names):
        for name in names:
            self.note_out(name)
            self.processes[name].send_signal(signal.SIGSTOP)

    def resume(self, *names):
        for name in names:
            self.processes[name].send_signal(signal.SIGCONT)
            self.note_back(name)

    def empty_disks(self, *names):
        for name in names:
            shutil.rmtree(self.home(name) / "data")

    def back_up_disks(self, *names):
        for name in names:
            shutil.copytree(self.home(name) / "data", self.home(name) / "backup", ignore=shutil.ignore_patterns("*.sock"))

    def restore_disks(self, *names):
        self.empty_disks(*names)
        for name in names:
            (self.home(name) / "backup").rename(self.home(name) / "data")

    def note_out(self, name):
        self.out_since.setdefault(name, now())

    def note_back(self, name):
        if (since := self.out_since.pop(name, None)) and name in GATEWAYS:
            self.record.outages[name].append((since, now()))

    def stop(self):
        for process in self.processes.values():
            process.kill()
            process.communicate()
