"""A large cluster whose every fault is recorded. Each node's data is a small tmpfs, in the run's own mount namespace."""

import contextlib
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

from record import Events
from rig import cluster
from rig.disks import Disk
from rig.waiting import background, now

from . import grid


class Node:
    def __init__(self, name: str, folder: Path, command: list[str | Path]) -> None:
        self.name, self.folder, self.command = name, folder, command
        self.disk = Disk(folder / "data")
        self.backups: list[Path] = []


class Cluster:
    """A fault passes over a node that is not running, and a node that ends unasked is started again."""

    def __init__(
        self,
        poletop: str,
        model: Any,
        addresses: Mapping[str, str],
        port: int,
        work: Path,
        logs: Path,
        events: Events,
        rng: random.Random,
    ) -> None:
        self.work, self.events, self.rng = work, events, rng
        self.lock, self.closed, self.cores = threading.RLock(), False, os.sched_getaffinity(0)
        self.poletop, self.edge, self.addresses, self.port = poletop, self._edge_of(poletop), addresses, port
        self.rig = cluster.Cluster(poletop, root=work)
        self.rig.logs, self.running = logs, self.rig.processes
        self.nodes: dict[str, Node] = {}
        self.paused: set[str] = set()
        self.init(model)
        for name, row in model["controller"].items():
            self._add(name, poletop if row["kind"] == "substation" else self.edge, "node")
        for bus in model["bus"]:
            self._add(f"bus/{bus}", self.edge, "gateway")
        self.keepers = re.findall(r'\[\[keeper\]\]\nname = "(\w+)"', self.rig.config("s0a").read_text())
        background(self._supervise)

    def init(self, model: Any) -> None:
        """Runs `poletop init`, which writes each node's configuration. After the first time, it rewrites them in place."""
        shutil.rmtree(self.work / "grid", ignore_errors=True)
        grid.write_csv(model, self.work / "grid")
        self.rig.must(["init", "grid", *(f"--operator={name}=operate" for name in ("ann", "bob", "cyd", "eve"))])
        for name in self.nodes:
            self._configure(name)

    def install(self, poletop: str) -> None:
        """Each node runs this build from its next start."""
        for node in self.nodes.values():
            node.command[0] = poletop if node.command[0] == self.poletop else self._edge_of(poletop)
        self.poletop = self.rig.poletop = poletop
        self.edge = self._edge_of(poletop)

    def add_gateways(self, names: Sequence[str]) -> None:
        """Starts gateways that have no equipment."""
        with self.lock:
            for name in (name for name in names if name not in self.nodes):
                self._add(name, self.edge, "gateway")
        self.start(names)

    def socket(self, gateway: str) -> str:
        return str(self.work / f"{gateway.replace('/', '-')}.sock")

    def start(self, names: Iterable[str]) -> None:
        for name in names:
            with self.lock:
                if name not in self.running:
                    self.events.add("start", node=name)
                    self.rig.launch(name, [*self.nodes[name].command, "--exit-with-parent"], stdin=subprocess.PIPE)

    def kill(self, names: Iterable[str], how: signal.Signals = signal.SIGKILL) -> None:
        with self.lock:
            for name in self._signal(names, "kill", how, signal=how.name):
                try:
                    self.rig.wait(name, 20 if how == signal.SIGKILL else 10)
                except subprocess.TimeoutExpired:
                    self.events.add("exit", node=name, status=f"ignored {how.name}")
                    self.rig.kill(name)

    def pause(self, names: Sequence[str]) -> None:
        self.paused.update(names)
        self._signal(names, "pause", signal.SIGSTOP)

    def resume(self, names: Sequence[str]) -> None:
        self._signal([name for name in names if name in self.paused], "resume", signal.SIGCONT)
        self.paused.difference_update(names)

    def back_up(self, names: Iterable[str]) -> None:
        """Copies each node's disk as it is now, for a later `old`."""
        for node in (self.nodes[name] for name in names):
            node.backups.append(node.folder / f"backup{len(node.backups)}")
            node.disk.copy_to(node.backups[-1])

    def set_disk(self, name: str, disk: str) -> None:
        """Makes a node's disk the `same`, `old`, `empty`, `corrupt` or `full`. Only the last suits one that is running."""
        node = self.nodes[name]
        self.events.add("disk", node=name, disk=disk)
        if disk in ("old", "empty", "corrupt"):
            self.free_disks([name])
        match disk:
            case "same":
                self.back_up([name])
            case "old" if node.backups:
                node.disk.put_back(self.rng.choice(node.backups))
            case "old" | "empty":
                node.disk.wipe()
            case "corrupt":
                node.disk.spoil(self.rng)
            case "full":
                node.disk.fill()

    def move_to_ext4(self, names: Sequence[str]) -> Callable[[Sequence[str]], None]:
        """Gives a function that cuts the power of some of them."""

        def cut_power(names: Sequence[str]) -> None:
            self.kill(names)
            for name in names:
                self.nodes[name].disk.lose_power()

        self.kill(names)
        for name in names:
            self.nodes[name].disk.move_to_ext4()
        self.start(names)
        return cut_power

    def free_disks(self, names: Iterable[str] = ()) -> None:
        for name in names or list(self.nodes):
            if self.nodes[name].disk.free():
                self.events.add("disk", node=name, disk="freed")

    @contextlib.contextmanager
    def starved(self, names: Sequence[str], nice: int) -> Iterator[None]:
        """While this lasts, those nodes share one core with eight busy loops of that priority."""
        core, since = {min(self.cores)}, now()
        spin = "import time\nend = time.time() + 60\nwhile time.time() < end: pass"
        loops = [subprocess.Popen([sys.executable, "-c", spin]) for _ in range(8)]
        try:
            for loop in loops:
                os.sched_setaffinity(loop.pid, core)
                with contextlib.suppress(PermissionError):
                    os.setpriority(os.PRIO_PROCESS, loop.pid, nice)
            self._confine(names, core)
            yield
        finally:
            for loop in loops:
                loop.kill()
            self._confine(names, self.cores)
            for loop in loops:
                loop.wait()
            self.events.add("starved", nodes=names, since=since)

    def close(self) -> None:
        self.closed = True
        self.kill(self.nodes)

    @staticmethod
    def _edge_of(poletop: str) -> str:
        return shutil.which("poletop-edge", path=Path(poletop).parent) or poletop

    def _add(self, name: str, program: str, kind: str) -> None:
        self.nodes[name] = Node(name, self.rig.folder(name), [program, kind, self.rig.config(name)])
        self._configure(name)
        self.nodes[name].disk.limit("256m")

    def _configure(self, name: str) -> None:
        own = {"socket": self.socket(name), "trust_clock": True} if self.rig.is_gateway(name) else {}
        self.rig.configure(name, listen=f"{self.addresses[name]}:{self.port}", **own)

    def _signal(self, names: Iterable[str], kind: str, how: int, **fields: object) -> list[str]:
        with self.lock:
            running = [name for name in dict.fromkeys(names) if name in self.running]
            for name in running:
                self.events.add(kind, node=name, **fields)
                self.rig.send(how, name)
        return running

    def _confine(self, names: Iterable[str], cores: set[int]) -> None:
        for process in filter(None, map(self.running.get, names)):
            with contextlib.suppress(OSError):
                for thread in os.listdir(f"/proc/{process.pid}/task"):
                    with contextlib.suppress(OSError):
                        os.sched_setaffinity(int(thread), cores)

    def _supervise(self) -> None:
        """Notes each process that ends unasked and starts it again, as systemd would. Notes the load."""
        while not self.closed:
            time.sleep(1)
            with self.lock:
                for name in () if self.closed else self.rig.dead():
                    self.events.add("exit", node=name, status=self.rig.wait(name))
                    self.start([name])
            rows = [line.split() for line in Path("/proc/stat").read_text().splitlines() if re.match(r"cpu\d", line)]
            ticks = [[int(n) for n in row[1:9]] for row in rows if int(row[0][3:]) in self.cores]
            packets = int(re.findall(r"(?m)^Udp: (\d+)", Path("/proc/net/snmp").read_text())[0])
            idle = sum(row[3] + row[4] for row in ticks)
            self.events.add("load", idle=idle, all=sum(map(sum, ticks)), packets=packets)
