"""Real controllers and gateways, set up by `poletop init`, and an operator's commands to them."""

import json
import os
import shlex
import subprocess
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from . import Void
from .disks import Disk
from .files import write
from .processes import Processes
from .record import Record
from .waiting import needs, now

KEEPERS = ("s1", "s2", "s3")
PORT = 7400
SAVED_BUT_UNCONFIRMED = 4

Line = str | Sequence[str | Path]
Tables = Mapping[str, Sequence[str]]


@dataclass
class Done:
    returncode: int
    stdout: str
    stderr: str

    @property
    def said(self) -> str:
        return (self.stdout + self.stderr).strip()


def _words(line: Line) -> Sequence[str | Path]:
    return shlex.split(line) if isinstance(line, str) else line


def own_host() -> str:
    """All of 127.0.0.0/8 is loopback. A process with no network of its own can have this address to itself."""
    high, middle, low = os.getpid().to_bytes(3, "big")
    return f"127.{high + 64}.{middle}.{low}"


class Cluster(Processes):
    """Unless `areas` and `kinds` say otherwise, all are in one area, and a substation's name begins with s.

    A gateway is named as `bus/b1`, or as `b1` if there is a `gateway_table`. `root` is absolute, or the current folder.
    """

    gateway_table = ""
    # The grid's column of that name, for every controller.
    gateway_link = ""
    # Nodes that are not in namespaces of their own need this, so that they end even if their check is killed.
    is_tethered = False
    # How the commands begin for which `must` accepts "saved, but not confirmed".
    may_be_unconfirmed: tuple[str, ...] = ("",)

    def __init__(
        self, poletop: str, keepers: Iterable[str] = KEEPERS, poles: Iterable[str] = ("p1", "p2"), root: Path = Path()
    ) -> None:
        super().__init__(root)
        self.poletop, self.edge = poletop, str(Path(poletop).with_name("poletop-edge"))
        self.keepers, self.poles = list(keepers), list(poles)
        self.controllers = self.keepers + self.poles
        self.addresses = {name: f"127.0.0.1:{PORT + n}" for n, name in enumerate(self.controllers)}
        self.areas: dict[str, str] = {}
        self.kinds: dict[str, str] = {}
        self.record = Record()
        self.zone = "UTC"
        self.runs_edge = False
        self._disks: dict[str, Disk] = {}

    def is_gateway(self, node: str) -> bool:
        return node not in self.controllers if self.gateway_table else "/" in node

    def kind(self, node: str) -> str:
        return self.kinds.get(node, "gateway" if self.is_gateway(node) else "substation" if node[0] == "s" else "pole")

    def lay_out(self, tables: Tables, flags: str = "") -> str:
        """Writes these files of the grid, keeps the others, and runs `poletop init`."""
        rows = [f"{it},{self.areas.get(it, 'a')},{self.kind(it)},{self.addresses[it]}" for it in self.controllers]
        column, cell = (",gateway_link", f",{self.gateway_link}") if self.gateway_link else ("", "")
        write(self.root / "grid/controller.csv", f"id,substation,kind,address{column}", *(row + cell for row in rows))
        for name, lines in tables.items():
            write(self.root / f"grid/{name}.csv", *lines)
        return self.must(f"init grid --out cluster {flags}")

    def init(self, flags: str = "", **tables: Sequence[str]) -> str:
        return self.lay_out(tables, flags)

    def folder(self, node: str) -> Path:
        if self.is_gateway(node):
            return self.root / "cluster/gateways" / self.gateway_table / node
        return self.root / "cluster/controllers" / node

    def config(self, node: str) -> Path:
        return self.folder(node) / ("gateway.toml" if self.is_gateway(node) else "node.toml")

    def socket(self, gateway: str) -> str:
        return str(self.folder(gateway) / "data/equipment.sock")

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
            self.serve(node, ["gateway" if self.is_gateway(node) else "node", self.config(node)], program)

    def serve(self, name: str, line: Line, program: str = "") -> None:
        """Starts `node`, `gateway` or `sep2`."""
        if self.is_tethered:
            self.spawn(name, [*_words(line), "--exit-with-parent"], program=program, stdin=subprocess.PIPE)
        else:
            self.spawn(name, line, program=program)

    def spawn(self, name: str, line: Line, role: str = "administer", program: str = "", **how: Any) -> None:
        self.launch(name, [program or self.poletop, *_words(line)], env=self.environment(role), **how)

    def disk(self, node: str) -> Disk:
        return self._disks.setdefault(node, Disk(self.folder(node) / "data"))

    def wipe(self, *nodes: str) -> None:
        for node in nodes:
            self.disk(node).wipe()

    def take_image(self, *nodes: str) -> None:
        for node in nodes:
            self.disk(node).copy_to(self.root / "images" / node)

    def restore_image(self, *nodes: str) -> None:
        for node in nodes:
            self.disk(node).put_back(self.root / "images" / node)

    def lose_every_keeper(self) -> None:
        self.kill(*self.keepers)
        self.wipe(*self.keepers)
        self.start(*self.keepers)
        self.await_leader()

    def environment(self, role: str = "administer") -> dict[str, str]:
        return os.environ | {"POLETOP_PROFILE": f"cluster/operators/{role}.toml", "TZ": self.zone, "NO_COLOR": "1"}

    def run(self, line: Line, role: str = "administer") -> Done:
        """An operator's command, which is also noted in `commands.log`."""
        command, environment = [self.poletop, *_words(line)], self.environment(role)
        ended = subprocess.run(
            command, cwd=self.root, env=environment, stdin=subprocess.DEVNULL, capture_output=True, check=False
        )
        done = Done(ended.returncode, ended.stdout.decode(errors="replace"), ended.stderr.decode(errors="replace"))
        with self.log_file("commands").open("a", errors="replace") as log:
            log.write(f"{now():.3f} $ poletop {str(line)[:2000]}\n{done.said[:20000]}\n[exit {done.returncode}]\n")
        return done

    def show(self, line: Line, role: str = "administer", most: int = 2000) -> Done:
        done = self.run(line, role)
        print(f"$ poletop {line[:200]}\n{done.said[:most]}\n[exit {done.returncode}]")
        return done

    def checked(self, line: Line, role: str = "administer") -> Done:
        done = self.run(line, role)
        is_saved = done.returncode == SAVED_BUT_UNCONFIRMED and str(_words(line)[0]).startswith(self.may_be_unconfirmed)
        if done.returncode and not is_saved:
            raise Void(f"`{line[:200]}` failed: {done.said[:2000]}")
        return done

    def must(self, line: Line, role: str = "administer") -> str:
        return self.checked(line, role).stdout

    def ask(self, line: str, role: str = "administer") -> Any:
        return json.loads(self.must(f"{line} --json", role))

    def deploy(self, program: str, flags: str = "--grid cluster/grid") -> str:
        write(self.root / "program.rules", program)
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
        write(self.root / "scada.toml", *points)
        self.log_file("scada").write_text("")
        self.spawn("scada", "scada scada.toml", "operate")
        needs(lambda: "Serving" in self.log("scada"), "the outstation")
