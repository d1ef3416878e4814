"""The processes and their disks. Each node's data is a small tmpfs, in the run's own mount namespace."""
import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

from . import Void, grid


def mount(folder, options):
    subprocess.run(["mount", "-t", "tmpfs", "-o", options, "none", folder], check=True)


class Node:
    def __init__(self, name, folder, command):
        self.name, self.folder, self.command = name, folder, command
        self.data = folder / "data"
        self.process = None
        self.backups = []


class Cluster:
    def __init__(self, poletop, model, addresses, port, work, logs, events, rng):
        self.work, self.logs, self.events, self.rng = work, logs, events, rng
        self.lock, self.closed, self.cores = threading.RLock(), False, os.sched_getaffinity(0)
        self.poletop, self.addresses, self.port = poletop, addresses, port
        self.nodes, self.paused = {}, set()
        self.init(model)
        self.edge = edge = shutil.which("poletop-edge", path=Path(poletop).parent) or poletop
        for name, row in model["controller"].items():
            self._add(name, "controllers", [poletop if row["kind"] == "substation" else edge, "node"])
        for name in (f"bus/{bus}" for bus in model["bus"]):
            self._add(name, "gateways", [edge, "gateway"])
        config = (work / "cluster/controllers/s0a/node.toml").read_text()
        self.keepers = re.findall(r'\[\[keeper\]\]\nname = "(\w+)"', config)
        threading.Thread(target=self._supervise, daemon=True).start()

    def init(self, model):
        """Runs `poletop init`, which writes each node's configuration. After the first time, it rewrites them in place."""
        shutil.rmtree(self.work / "grid", ignore_errors=True)
        grid.write_csv(model, self.work / "grid")
        operators = [f"--operator={name}=operate" for name in ("ann", "bob", "cyd", "eve")]
        done = subprocess.run([self.poletop, "init", self.work / "grid", "--out", self.work / "cluster", *operators], capture_output=True, text=True)
        if done.returncode:
            raise Void("init failed: " + done.stderr)
        for node in self.nodes.values():
            self._configure(node)

    def install(self, poletop):
        """Each node runs this build from its next start."""
        edge = shutil.which("poletop-edge", path=Path(poletop).parent) or poletop
        for node in self.nodes.values():
            node.command[0] = poletop if node.command[0] == self.poletop else edge
        self.poletop, self.edge = poletop, edge

    def add_gateways(self, names):
        """Starts gateways that have no equipment."""
        with self.lock:
            for name in (name for name in names if name not in self.nodes):
                self._add(name, "gateways", [self.edge, "gateway"])
        self.start(names)

    def socket(self, gateway):
        return str(self.work / f"{gateway.replace('/', '-')}.sock")

    def start(self, names):
        for name in names:
            node = self.nodes[name]
            with self.lock, open(self.logs / f"{name.replace('/', '-')}.log", "a") as log:
                if node.process is None:
                    self.events.add("start", node=name)
                    node.process = subprocess.Popen([*node.command, "--exit-with-parent"], stdin=subprocess.PIPE, stdout=log, stderr=log)

    def kill(self, names, how=signal.SIGKILL):
        with self.lock:
            running = [self.nodes[name] for name in names if self.nodes[name].process]
            for node in running:
                self.events.add("kill", node=node.name, signal=how.name)
                node.process.send_signal(how)
            for node in running:
                node.process.communicate(timeout=20) if how == signal.SIGKILL else self._await_exit(node)
                node.process = None

    def pause(self, names):
        self.paused.update(names)
        self._signal(names, "pause", signal.SIGSTOP)

    def resume(self, names):
        self._signal([name for name in names if name in self.paused], "resume", signal.SIGCONT)
        self.paused.difference_update(names)

    def back_up(self, names):
        """Copies each node's disk as it is now, for a later `old`."""
        for node in (self.nodes[name] for name in names):
            node.backups.append(node.folder / f"backup{len(node.backups)}")
            with contextlib.suppress(shutil.Error):  # A running node may rename a file meanwhile.
                shutil.copytree(node.data, node.backups[-1], ignore=shutil.ignore_patterns("filler"))

    def set_disk(self, name, disk):
        """Makes a node's disk the `same`, `old`, `empty`, `corrupt` or `full`. Only the last suits one that is running."""
        node = self.nodes[name]
        self.events.add("disk", node=name, disk=disk)
        if disk == "same":
            self.back_up([name])
        if disk in ("old", "empty", "corrupt"):
            self.free_disks([name])
        if disk in ("old", "empty"):
            for path in node.data.iterdir():
                shutil.rmtree(path) if path.is_dir() else path.unlink()
        if disk == "old" and node.backups:
            shutil.copytree(self.rng.choice(node.backups), node.data, dirs_exist_ok=True)
        if disk == "corrupt":
            for path in sorted(path for path in node.data.rglob("*") if path.is_file()):
                path.write_bytes(self._spoiled(path.read_bytes()))
        if disk == "full":
            used = shutil.disk_usage(node.data).used
            mount(node.data, f"remount,size={used + (1 << 20)}")
            with contextlib.suppress(OSError), open(node.data / "filler", "ab", buffering=0) as filler:
                while True:
                    filler.write(bytes(4096))

    def move_to_ext4(self, names):
        """Gives those nodes real file systems, on loop devices. Returns a function that cuts their power, which loses what was not synced."""
        def attach(node):
            subprocess.run(["mount", "-o", "loop,commit=600", node.folder / "disk", node.data], check=True)

        def cut_power(names):
            self.kill(names)
            for node in (self.nodes[name] for name in names):
                subprocess.run(["cp", "--sparse=always", node.folder / "disk", node.folder / "disk.cut"], check=True)
                subprocess.run(["umount", node.data], check=True)
                (node.folder / "disk.cut").replace(node.folder / "disk")
                attach(node)

        self.kill(names)
        for node in (self.nodes[name] for name in names):
            subprocess.run(["mkfs.ext4", "-q", "-d", node.data, node.folder / "disk", "96M"], check=True, stdout=subprocess.DEVNULL)
            attach(node)
        self.start(names)
        return cut_power

    def free_disks(self, names=None):
        for node in (self.nodes[name] for name in names or self.nodes):
            if (node.data / "filler").exists():
                mount(node.data, "remount,size=256m")
                (node.data / "filler").unlink()
                self.events.add("disk", node=node.name, disk="freed")

    @contextlib.contextmanager
    def starved(self, names, nice):
        """While this lasts, those nodes share one core with eight busy loops of that priority."""
        core, since = {min(self.cores)}, time.clock_gettime(time.CLOCK_BOOTTIME)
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

    def close(self):
        self.closed = True
        self.kill(self.nodes)

    def _add(self, name, kind, command):
        folder = self.work / "cluster" / kind / name
        node = self.nodes[name] = Node(name, folder, [*command, next(folder.glob("*.toml"))])
        self._configure(node)
        node.data.mkdir(exist_ok=True)
        mount(node.data, "size=256m")

    def _configure(self, node):
        config, settings = node.command[-1], dict(listen=f"{self.addresses[node.name]}:{self.port}")
        if "gateway" in node.command:
            settings.update(socket=self.socket(node.name), trust_clock=True)
        kept = [line for line in config.read_text().splitlines() if line.split(" = ")[0] not in settings]
        draft = config.with_suffix(".draft")  # A running gateway must never read half a file.
        draft.write_text("\n".join([f"{key} = {json.dumps(value)}" for key, value in settings.items()] + kept) + "\n")
        draft.replace(config)

    def _await_exit(self, node):
        try:
            node.process.wait(10)
        except subprocess.TimeoutExpired:
            self.events.add("exit", node=node.name, status="ignored SIGTERM for 10 s")
            node.process.kill()
        node.process.communicate()

    def _signal(self, names, kind, how):
        with self.lock:
            for name in names:
                if self.nodes[name].process:
                    self.events.add(kind, node=name)
                    self.nodes[name].process.send_signal(how)

    def _confine(self, names, cores):
        for process in filter(None, (self.nodes[name].process for name in names)):
            with contextlib.suppress(OSError):
                for thread in os.listdir(f"/proc/{process.pid}/task"):
                    with contextlib.suppress(OSError):
                        os.sched_setaffinity(int(thread), cores)

    def _spoiled(self, data):
        if not data or self.rng.random() < 0.3:
            return data[:len(data) // 2]
        data = bytearray(data)
        for _ in range(1 + len(data) // 2000):
            data[self.rng.randrange(len(data))] ^= 1 << self.rng.randrange(8)
        return data

    def _supervise(self):
        """Notes each process that ends unasked and starts it again, as systemd would. Notes the load."""
        while not self.closed:
            time.sleep(1)
            with self.lock:
                for node in self.nodes.values():
                    if node.process and node.process.poll() is not None and not self.closed:
                        self.events.add("exit", node=node.name, status=node.process.returncode)
                        node.process.stdin.close()
                        node.process = None
                        self.start([node.name])
            rows = [line.split() for line in open("/proc/stat") if re.match(r"cpu\d", line)]
            ticks = [[int(n) for n in row[1:9]] for row in rows if int(row[0][3:]) in self.cores]
            packets = int([line for line in open("/proc/net/snmp") if line.startswith("Udp:")][1].split()[1])
            self.events.add("load", idle=sum(row[3] + row[4] for row in ticks), all=sum(map(sum, ticks)), packets=packets)
