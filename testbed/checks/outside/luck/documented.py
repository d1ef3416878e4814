"""The programs of `cases/` run on an earlier build, whose cluster is then upgraded by the documented steps."""
import csv
import os
import re
import shutil
import signal
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from time import sleep

from .bench import Bench, Case, Client, Findings, Readings, needs, now, until

FOLDER = Path(__file__).resolve().parents[4] / "cases"
NAMES = ("curtail", "backstop", "islands", "thermal", "voltvar", "second-sweeps", "second-pooled", "second-ranges", "second-use", "second-alarms")


def rows(path: Path) -> list[dict[str, str]]:
    with path.open() as file:
        return list(csv.DictReader(file))


def keys(value: object, path: str) -> Iterator[str]:
    """The path of each key in some JSON."""
    if isinstance(value, dict):
        for key, inner in value.items():
            yield f"{path}.{key}"
            yield from keys(inner, f"{path}.{key}")
    elif isinstance(value, list):
        for inner in value:
            yield from keys(inner, path)


class Documented(Bench):
    def __init__(self, poletop: str, name: str) -> None:
        super().__init__(poletop)
        self.case = FOLDER / name
        shutil.copytree(self.case / "grid", "grid")
        self.tables = {path.stem: {row["id"]: row for row in rows(path) if "id" in row} for path in Path("grid").iterdir()}
        self.hosts.clear()
        self.addresses.clear()
        self.add({it: f"{row['substation']},{row['kind']}" for it, row in self.tables["controller"].items()})
        self.init()
        self.table_of = dict(re.findall(r"^output\s+(\w+)\((?:\w+: )?(\w+)", "".join(it.read_text() for it in self.case.glob("*.rules")), re.MULTILINE))
        self.gateways = [f"{it.parent.name}/{it.name}" for it in Path("cluster/gateways").glob("*/*")]
        self.readings: dict[str, Readings] = {}
        self.wanted: dict[tuple[str, str], float] = {}
        devices = [f"{kind}/{it}" for kind, table in self.tables.items() for it in table]
        self.clients = {it: Client(self, it, [device for device in devices if self.gateway_of(device) == it], partial(self._measure, it)) for it in self.gateways}

    def _measure(self, gateway: str) -> Readings:
        return self.readings.get(gateway, {})

    def row(self, device: str) -> dict[str, str]:
        kind, name = device.split("/")
        return self.tables[kind][name]

    def gateway_of(self, device: str) -> str:
        bus = self.row(device).get("bus") or self.row(device).get("from_bus")
        return f"bus/{bus}" if bus else device

    def read(self, name: str) -> None:
        found: dict[str, dict[tuple[str, str], dict[str, float]]] = {}
        for path in (self.case / "readings" / name).iterdir():
            for row in rows(path):
                key, *values = row.items()
                found.setdefault(self.gateway_of("/".join(key)), {})["/".join(key), path.stem] = {column: float(value) for column, value in values}
        self.readings = dict(found)
        self.wanted = {(f"{self.table_of[it['output']]}/{it['device']}", it["output"]): float(it["value"]) for it in rows(self.case / f"expected/{name}.csv") if it["value"]}

    def wrong(self) -> list[str]:
        return [f"{key} has {held} for {value}" for key, value in self.wanted.items() if (held := self.clients[self.gateway_of(key[0])].held(*key)) != value]

    def shapes(self) -> set[str]:
        (device, output), *_ = self.wanted
        lines = ["status", "sites", "facts", "history", f"why {device.split('/')[1]}", f"watch {output} --once", f"explain {self.case}/program.rules --grid grid"]
        return {key for line in lines for key in keys(self.ask(line), line.split()[0])}


def upgrade(poletop: str, name: str) -> Findings:
    """With `GATEWAY_LINK=wired`, each gateway really reaches only its own controller."""
    bench = Documented(os.environ["POLETOP_BEFORE"], name)
    sets = sorted(it.name for it in (bench.case / "readings").iterdir())
    bench.read(sets[0])
    bench.start(*bench.controllers, *bench.gateways)
    for gateway in [it for it in bench.gateways if it.startswith("bus/")] * (os.environ.get("GATEWAY_LINK") == "wired"):
        bench.network.cut([gateway], [it for it in bench.controllers if it != bench.row(gateway)["controller"]])
    bench.must(f"deploy {bench.case}/program.rules --grid cluster/grid --timeout 30s")
    needs(lambda: not bench.wrong(), "control by the earlier build")
    sleep(4)
    shapes = bench.shapes()
    bench.kill(*bench.gateways, *bench.controllers, how=signal.SIGTERM)
    bench.poletop = poletop
    bench.start(*bench.controllers)
    needs(lambda: bench.run("facts").returncode == 0, "a leader")
    bench.start(*bench.gateways)
    since = now()
    yield "control is back after the upgrade", until(lambda: not bench.wrong(), 10), f"{now() - since:.1f} s {bench.wrong()[:3] or ''}"
    sleep(4)
    gone = sorted(key for key in shapes - bench.shapes() if not key.startswith("explain.channels."))  # A flat tree has none.
    yield "no key has gone from any command's JSON", not gone, gone
    for readings in [*sets[1:], sets[0]]:
        bench.read(readings)
        sleep(5)
        yield f"{len(bench.wanted)} setpoints are as expected on `{readings}`", not bench.wrong(), bench.wrong()[:3] or ""
    versions = [[it.version for it in writes if it.version] for client in bench.clients.values() for writes in client.writes.values()]
    yield "versions rise", all(it == sorted(it) for it in versions), ""


CASES: dict[str, Case] = {f"upgrade_case_{name}": partial(upgrade, name=name) for name in NAMES if "POLETOP_BEFORE" in os.environ}
