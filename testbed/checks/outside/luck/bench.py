"""A few real processes in the current folder, each at a loopback address of its own, and clients of the gateways' sockets."""
import contextlib
import json
import os
import shlex
import shutil
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from record import Events
from rig import Void
from rig.cluster import mount
from rig.grid import PORT, address
from rig.network import Network

Findings = Iterator[tuple[str, bool, object]]  # what is promised, whether it was kept, and what was seen
Case = Callable[[str], Findings]  # given the path of the binary
Readings = Mapping[tuple[str, str], Mapping[str, float]]  # (device, input) -> its columns

KEEPERS, POLES = ("s1", "s2", "s3"), ("p1", "p2", "p3", "p4")
MOST_NODES = 100


def now() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def background(work: Callable[..., object], *arguments: object) -> None:
    threading.Thread(target=work, args=arguments, daemon=True).start()


def until(holds: Callable[[], object], seconds: float) -> bool:
    end = now() + seconds
    while not holds():
        if now() > end:
            return False
        time.sleep(0.02)
    return True


def needs(holds: Callable[[], object], what: str, seconds: float = 30) -> None:
    if not until(holds, seconds):
        raise Void(f"never saw {what}")


def write(path: str | Path, *lines: str) -> None:
    """A running gateway must never read half a file."""
    draft = Path(f"{path}.draft")
    draft.parent.mkdir(parents=True, exist_ok=True)
    draft.write_text("\n".join(lines) + "\n")
    draft.replace(path)


class Bench:
    """Three keepers and four poles in one area, and the poles `abroad`, of which `q1` is in the area `q`."""

    def __init__(self, poletop: str, links: str = "direct", abroad: Sequence[str] = (), keepers: Sequence[str] = KEEPERS) -> None:
        self.poletop, self.keepers = poletop, keepers
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.equipment: dict[str, str] = {}  # gateway -> the end of its gateway.toml
        self.rows = {name: "a,substation" for name in keepers} | {name: "a,pole" for name in POLES} | {name: f"{name[:-1]},pole" for name in abroad}
        self.controllers = list(self.rows)
        self.addresses = {name: address(n) for n, name in enumerate(self.controllers)}
        self.network = Network(self.addresses, {n: address(n) for n in range(len(self.rows), MOST_NODES)}, links, Events("."))

    def init(self, **tables: Sequence[str]) -> None:
        """Writes these files of the grid, and keeps the others. `GATEWAY_LINK` says how all gateways are attached."""
        link = os.environ.get("GATEWAY_LINK", "")
        write("grid/controller.csv", "id,substation,kind,address,gateway_link", *(f"{name},{row},{self.addresses[name]}:{PORT},{link}" for name, row in self.rows.items()))
        for name, lines in tables.items():
            write(f"grid/{name}.csv", *lines)
        self.must("init grid")

    def folder(self, node: str) -> Path:
        return Path("cluster/controllers" if node in self.rows else "cluster/gateways") / node

    def config(self, node: str) -> Path:
        return self.folder(node) / ("node.toml" if node in self.rows else "gateway.toml")

    def wire(self, gateway: str, *entries: str) -> None:
        """Gives a gateway these `[[sunspec]]` and `[[modbus]]` entries, in place of any that it had from here."""
        text = self.config(gateway).read_text().split("# by hand")[0]
        write(self.config(gateway), text.rstrip(), "# by hand", *entries)

    def start(self, *nodes: str) -> None:
        for node in nodes:
            host = self.addresses.setdefault(node, address(len(self.addresses)))
            kept = [line for line in self.config(node).read_text().splitlines() if not line.startswith("listen =")]
            write(self.config(node), f'listen = "{host}:{self.network.listen_port()}"', *kept)
            self.spawn(node, f"{'node' if node in self.rows else 'gateway'} {self.config(node)}")

    def spawn(self, name: str, line: str) -> None:
        with open(f"{name.replace('/', '-')}.log", "a") as log:
            self.processes[name] = subprocess.Popen([self.poletop, *shlex.split(line)], stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=self._environment())

    def send(self, how: signal.Signals, *nodes: str) -> None:
        for node in nodes:
            self.processes[node].send_signal(how)

    def kill(self, *nodes: str, how: signal.Signals = signal.SIGKILL) -> None:
        self.send(how, *nodes)
        for node in nodes:
            self.processes.pop(node).wait()

    def wipe(self, *nodes: str) -> None:
        for node in nodes:
            shutil.rmtree(self.folder(node) / "data", ignore_errors=True)

    def limit_disks(self, *nodes: str) -> None:
        """Gives them small disks, which can be filled. They must not be running."""
        for node in nodes:
            (self.folder(node) / "data").mkdir(exist_ok=True)
            mount(self.folder(node) / "data", "size=8m")

    def fill_disk(self, node: str) -> None:
        with contextlib.suppress(OSError), open(self.folder(node) / "data/filler", "ab", buffering=0) as filler:
            while True:
                filler.write(bytes(4096))

    def free_disks(self) -> None:
        for filler in Path("cluster").glob("**/filler"):
            filler.unlink()

    def copy_disk(self, node: str) -> Callable[[], None]:
        """Gives a function that puts back the disk as it is now."""
        copy = Path(f"disks/{node}/{now()}")
        shutil.copytree(self.folder(node) / "data", copy, ignore=shutil.ignore_patterns("*.sock"))

        def put_back() -> None:
            self.wipe(node)
            shutil.copytree(copy, self.folder(node) / "data")
        return put_back

    def run(self, line: str, role: str = "administer") -> subprocess.CompletedProcess[str]:
        done = subprocess.run([self.poletop, *shlex.split(line)], env=self._environment(role), stdin=subprocess.DEVNULL, capture_output=True, text=True, check=False)
        with open("commands.log", "a") as log:
            log.write(f"{now():.3f} $ poletop {line}\n{done.stdout}{done.stderr}exit {done.returncode}\n")
        return done

    def must(self, line: str) -> str:
        done = self.run(line)
        if done.returncode not in ((0, 4) if line.startswith(("stop", "override")) else (0,)):  # One that is not confirmed gives 4.
            raise Void(f"`{line}` failed: {done.stdout} {done.stderr}")
        return done.stdout

    def ask(self, line: str) -> Any:
        return json.loads(self.must(f"{line} --json"))

    def deploy(self, program: str, flags: str = "--grid cluster/grid --yes") -> None:
        write("program.rules", program)
        self.must(f"deploy program.rules {flags} --timeout 30s")

    def rows_of(self, relation: str) -> dict[str, list[Any]]:
        """What `watch` shows, by the first cell."""
        return {row[0]: row[1:] for row in self.ask(f"watch {relation} --once")["table"]["rows"]}

    @staticmethod
    def _environment(role: str = "administer") -> dict[str, str]:
        return os.environ | {"POLETOP_PROFILE": f"cluster/operators/{role}.toml"}


@dataclass
class Write:
    at: float
    value: float
    source: str
    revision: int
    version: int
    failsafe: float | None
    expires: float | None
    is_new: bool


class Client:
    """Equipment on a gateway's socket. It sends what `measure` gives every 200 ms, and keeps every write."""

    def __init__(self, bench: Bench, gateway: str, devices: Iterable[str], measure: Callable[[], Readings]) -> None:
        self.path, self.devices, self.measure = str(bench.folder(gateway) / "data/equipment.sock"), list(devices), measure
        self.writes: dict[tuple[str, str], list[Write]] = {}
        self.log, self.lags = Path(f"{gateway.replace('/', '-')}.writes"), bench.network.lags
        background(self._run)

    def of(self, device: str, output: str) -> list[Write]:
        return self.writes.setdefault((device, output), [])

    def held(self, device: str, output: str, at: float | None = None) -> float | None:
        """As driver-socket.md asks, it applies the fail-safe by itself when a lease ends."""
        at = at or now()
        last = next((it for it in reversed(self.of(device, output)) if it.at <= at), None)
        if last is None:
            return None
        return last.failsafe if last.source == "rule" and last.expires and last.expires < at else last.value

    def _run(self) -> None:
        while True:
            with contextlib.suppress(OSError), socket.socket(socket.AF_UNIX) as link:
                link.connect(self.path)
                link.sendall(json.dumps({"type": "offer", "devices": self.devices}).encode() + b"\n")
                background(self._listen, link)
                while True:
                    taken = now()
                    rows = [{"device": device, "input": name, "values": values} for (device, name), values in self.measure().items()]
                    link.sendall(json.dumps({"type": "readings", "taken": taken, "readings": rows}).encode() + b"\n")
                    time.sleep(max(0, taken + 0.2 - now()))
                    if (lag := now() - taken - 0.2) > 0.1:
                        self.lags.append((now(), round(lag, 3)))
            time.sleep(0.05)

    def _listen(self, link: socket.socket) -> None:
        with contextlib.suppress(OSError, ValueError), link.makefile() as lines, self.log.open("a", buffering=1) as log:
            for text in lines:
                line = json.loads(text)
                if line["type"] == "write":
                    log.write(f"{now():.3f} {text}")
                    self.of(line["device"], line["output"]).append(
                        Write(now(), line["value"], line["source"], line["revision"], line["version"], line["failsafe"], line["expires"], line["new"]))
                    shown = {key: line[key] for key in ("device", "output", "value")}
                    link.sendall(json.dumps({"type": "status", "status": "written"} | shown).encode() + b"\n")
                elif line["type"] == "renew" and (writes := self.of(line["device"], line["output"])):
                    writes[-1].expires = line["expires"]
