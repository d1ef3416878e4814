"""Real controllers and a real IEEE 2030.5 server, set up and changed by nothing but poletop's commands and files."""

import csv
import json
import os
import re
import shutil
import subprocess
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any

Row = Mapping[str, object]
Process = subprocess.Popen[bytes]

ENTERPRISE = 12345
# Only a failing check ever waits this long.
PATIENCE_S = 120
SERVER = "cluster/sep2"


def own_address(port: int) -> str:
    """All of 127.0.0.0/8 is loopback, so each process has a host address to itself."""
    high, middle, low = os.getpid().to_bytes(3, "big")
    return f"127.{high + 64}.{middle}.{low}:{port}"


def two_controllers() -> list[Row]:
    """The fewest that can save."""
    return [
        {"id": f"s{n}", "substation": "a", "kind": "substation", "address": own_address(7400 + 10 * n)} for n in (1, 2)
    ]


def write_csv(path: Path, rows: Sequence[Row]) -> None:
    path.parent.mkdir(exist_ok=True)
    with path.open("w", newline="") as file:
        writer = csv.DictWriter(file, list(rows[0]))
        writer.writeheader()
        writer.writerows(rows)


def wait_until(what: str, has_come: Callable[[], object], patience_s: float = PATIENCE_S) -> None:
    deadline = time.monotonic() + patience_s
    while not has_come():
        if time.monotonic() > deadline:
            raise TimeoutError(f"it never came: {what}")
        time.sleep(0.1)


class Cluster(AbstractContextManager["Cluster"]):
    def __init__(self, poletop: Path, folder: Path, grid: Mapping[str, Sequence[Row]]) -> None:
        self.poletop, self.folder = poletop.resolve(), folder
        self.controllers = [str(row["id"]) for row in grid["controller"]]
        self.processes: dict[str, Process] = {}
        # What comes before a process's command, to put it on another network or on some cores.
        self.wrappers: dict[str, list[str]] = {}
        self.settings: dict[str, object] = {"enterprise": ENTERPRISE, "trust_clock": True}
        for table, rows in grid.items():
            write_csv(folder / f"grid/{table}.csv", rows)
        self.run("init", "grid")
        self.configure(listen="127.0.0.1:0")

    def __exit__(self, *_: object) -> None:
        self.kill(*self.processes)

    def run(self, *arguments: str | Path, exits: Sequence[int] = (0,)) -> str:
        """An operator's command, which is also noted in `commands.log`."""
        env = os.environ | {"POLETOP_PROFILE": "cluster/operators/administer.toml"}
        command = [self.poletop, *arguments]
        done = subprocess.run(command, check=False, cwd=self.folder, env=env, capture_output=True, text=True)
        with (self.folder / "commands.log").open("a") as log:
            print(f"{time.time():.3f} $ poletop", *arguments, f"\n{done.stdout}{done.stderr}", end="", file=log)
        if done.returncode not in exits:
            raise RuntimeError(f"poletop {arguments[0]} exited with {done.returncode}: {done.stderr}")
        return done.stdout

    def configure(self, server: str = SERVER, **settings: object) -> None:
        self.settings |= settings
        draft = self.folder / server / "draft"
        draft.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in self.settings.items()))
        draft.replace(draft.with_name("sep2.toml"))

    def install(self, certificate: Path, key: Path) -> None:
        shutil.copy(certificate, self.folder / SERVER / "server.pem")
        shutil.copy(key, self.folder / SERVER / "server.key")

    def install_any_certificate(self) -> None:
        request = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=server"
        files = "-keyout server.key -out server.pem"
        subprocess.run(f"openssl {request} {files}".split(), cwd=self.folder / SERVER, check=True, capture_output=True)

    def start(self, name: str, *arguments: str) -> None:
        command = [*self.wrappers.get(name, []), str(self.poletop), *arguments, "--exit-with-parent"]
        with (self.folder / f"{name}.log").open("a") as log:
            self.processes[name] = subprocess.Popen(
                command, cwd=self.folder, stdin=subprocess.PIPE, stdout=log, stderr=log
            )

    def start_controllers(self, *names: str) -> None:
        for name in names or self.controllers:
            self.start(name, "node", f"cluster/controllers/{name}/node.toml")

    def deploy(self, program: Path, *options: str) -> None:
        self.run("deploy", program, "--grid", "cluster/grid", "--yes", "--timeout", f"{PATIENCE_S}s", *options)

    def start_server(self, name: str = "server", folder: str = SERVER) -> str:
        """Waits until it serves, and gives its address."""
        log = self.folder / f"{name}.log"
        log.touch()

        def addresses() -> list[Any]:
            return re.findall(r"Serving IEEE 2030.5 at https://(\S+)/dcap", log.read_text())

        earlier = len(addresses())
        self.start(name, "sep2", f"{folder}/sep2.toml")
        wait_until("the server", lambda: addresses()[earlier:] or self.processes[name].poll() is not None)
        assert addresses()[earlier:], log.read_text()
        return str(addresses()[-1])

    def kill(self, *names: str) -> None:
        for process in [self.processes.pop(name) for name in names]:
            process.kill()
            process.communicate()
