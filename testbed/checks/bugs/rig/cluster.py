"""Real processes in the current folder, and an operator's commands to them."""

import json
import os
import shlex
import shutil
import signal
import subprocess
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .record import Record
from .story import Void, needs, write

KEEPERS = ("s1", "s2", "s3")
PORT = 7400
SAVED_BUT_UNCONFIRMED = 4

Line = str | Sequence[str]
Tables = Mapping[str, Sequence[str]]


@dataclass
class Done:
    returncode: int
    stdout: str
    stderr: str

    @property
    def said(self) -> str:
        return (self.stdout + self.stderr).strip()


def _words(line: Line) -> Sequence[str]:
    return shlex.split(line) if isinstance(line, str) else line


class Cluster:
    """Unless `areas` and `kinds` say otherwise, all are in one area, and a substation's name begins with s."""

    def __init__(self, poletop: str, keepers: Iterable[str] = KEEPERS, poles: Iterable[str] = ("p1", "p2")) -> None:
        self.poletop, self.edge = poletop, str(Path(poletop).with_name("poletop-edge"))
        self.keepers, self.poles = list(keepers), list(poles)
        self.controllers = self.keepers + self.poles
        self.addresses = {name: f"127.0.0.1:{PORT + n}" for n, name in enumerate(self.controllers)}
        self.areas: dict[str, str] = {}
        self.kinds: dict[str, str] = {}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.record = Record()
        self.zone = "UTC"
        self.runs_edge = False

    def kind(self, node: str) -> str:
        return self.kinds.get(node, "gateway" if "/" in node else "substation" if node[0] == "s" else "pole")

    def lay_out(self, tables: Tables, flags: str = "") -> str:
        """Writes these files of the grid, keeps the others, and runs `poletop init`."""
        rows = (f"{it},{self.areas.get(it, 'a')},{self.kind(it)},{self.addresses[it]}" for it in self.controllers)
        write("grid/controller.csv", "id,substation,kind,address", *rows)
        for name, lines in tables.items():
            write(f"grid/{name}.csv", *lines)
        return self.must(f"init grid --out cluster {flags}")

    def init(self, flags: str = "", **tables: Sequence[str]) -> str:
        return self.lay_out(tables, flags)

    def folder(self, node: str) -> Path:
        return Path("cluster/gateways" if "/" in node else "cluster/controllers") / node

    def config(self, node: str) -> Path:
        return self.folder(node) / ("gateway.toml" if "/" in node else "node.toml")

    def configure(self, node: str, **settings: object) -> None:
        """A setting that is None is taken out."""
        kept = [line for line in self.config(node).read_text().splitlines() if line.split(" =")[0] not in settings]
        given = [f"{name} = {json.dumps(value)}" for name, value in settings.items() if value is not None]
        write(self.config(node), *given, *kept)

    def wire(self, gateway: str, *entries: str) -> None:
        """Gives a gateway these `[[sunspec]]` and `[[modbus]]` entries, in place of any that it had from here."""
        own = self.config(gateway).read_text().split("# by hand")[0].rstrip()
        write(self.config(gateway), own, "# by hand", *entries)

    def start(self, *nodes: str) -> None:
        for node in nodes:
            program = self.edge if self.runs_edge and self.kind(node) != "substation" else self.poletop
            self.spawn(node, ["gateway" if "/" in node else "node", str(self.config(node))], program=program)

    def spawn(self, name: str, line: Line, role: str = "administer", program: str = "", **how: Any) -> None:
        command, environment = [program or self.poletop, *_words(line)], self.environment(role)
        with self._log(name).open("a") as log:
            self.processes[name] = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=environment, **how
            )

    def log(self, name: str) -> str:
        return self._log(name).read_text()

    def _log(self, name: str) -> Path:
        return Path(f"{name.replace('/', '-')}.log")

    def send(self, how: int, *nodes: str) -> None:
        for node in nodes:
            self.processes[node].send_signal(how)

    def kill(self, *nodes: str, how: int = signal.SIGKILL) -> None:
        self.send(how, *nodes)
        for node in nodes:
            self.processes.pop(node).wait()

    def stop(self, *nodes: str) -> None:
        self.kill(*nodes, how=signal.SIGTERM)

    def wipe(self, *nodes: str) -> None:
        for node in nodes:
            shutil.rmtree(self.folder(node) / "data", ignore_errors=True)

    def take_image(self, node: str) -> None:
        shutil.copytree(self.folder(node) / "data", f"images/{node}", ignore=shutil.ignore_patterns("*.sock", "*.draft"))

    def restore_image(self, node: str) -> None:
        self.wipe(node)
        shutil.copytree(f"images/{node}", self.folder(node) / "data")

    def lose_every_keeper(self) -> None:
        self.kill(*self.keepers)
        self.wipe(*self.keepers)
        self.start(*self.keepers)
        self.await_leader()

    def dead(self) -> dict[str, int]:
        return {name: it.returncode for name, it in self.processes.items() if it.poll() is not None}

    def environment(self, role: str = "administer") -> dict[str, str]:
        return os.environ | {"POLETOP_PROFILE": f"cluster/operators/{role}.toml", "TZ": self.zone, "NO_COLOR": "1"}

    def run(self, line: Line, role: str = "administer") -> Done:
        command, environment = [self.poletop, *_words(line)], self.environment(role)
        done = subprocess.run(command, env=environment, stdin=subprocess.DEVNULL, capture_output=True, check=False)
        return Done(done.returncode, done.stdout.decode(errors="replace"), done.stderr.decode(errors="replace"))

    def show(self, line: Line, role: str = "administer", most: int = 2000) -> Done:
        done = self.run(line, role)
        print(f"$ poletop {line[:200]}\n{done.said[:most]}\n[exit {done.returncode}]")
        return done

    def checked(self, line: Line, role: str = "administer") -> Done:
        done = self.run(line, role)
        if done.returncode not in (0, SAVED_BUT_UNCONFIRMED):
            raise Void(f"`{line[:200]}` failed: {done.said[:2000]}")
        return done

    def must(self, line: Line, role: str = "administer") -> str:
        return self.checked(line, role).stdout

    def ask(self, line: str, role: str = "administer") -> Any:
        return json.loads(self.must(f"{line} --json", role))

    def deploy(self, program: str, flags: str = "--grid cluster/grid") -> str:
        write("program.rules", program)
        # The earliest release that a story runs has no such option.
        yes = "--yes" if "--yes" in self.run("deploy --help").stdout else ""
        return self.must(f"deploy program.rules {flags} {yes} --timeout 60s")

    def rows(self, relation: str) -> dict[str, list[Any]]:
        """What `watch` shows, by the first cell."""
        return {row[0]: row[1:] for row in self.ask(f"watch {relation} --once")["table"]["rows"]}

    def leader(self) -> str:
        return str(
            needs(lambda: json.loads(self.run("status --json").stdout or "{}").get("leader"), "a leader", gap=0.3)
        )

    def await_leader(self) -> None:
        needs(lambda: self.run("facts").returncode == 0, "a leader that answers", 60)

    def history(self) -> Any:
        return self.ask("history -n 100000 --timeout 40s")["records"]

    def historian(self, flags: str = "--period 2s --look 1s") -> None:
        self.spawn("historian", f"historian history {flags}", "operate")
        needs(lambda: self.run("alarms --timeout 2s").returncode == 0, "the historian", gap=0.3)

    def alarms(self) -> Any:
        return self.ask("alarms")["alarms"]

    def scada(self, *points: str) -> None:
        write("scada.toml", *points)
        self._log("scada").write_text("")
        self.spawn("scada", "scada scada.toml", "operate")
        needs(lambda: "Serving" in self.log("scada"), "the outstation")
