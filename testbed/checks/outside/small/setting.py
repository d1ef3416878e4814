"""The handful of processes that a case of `../rest` has, and their equipment."""

import json
import socket
import subprocess
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from rig import waiting
from rig.cluster import KEEPERS, Cluster
from rig.equipment import Readings, SocketClient
from rig.files import write
from rig.links import drop
from rig.waiting import now

POLES = ("p1", "p2", "p3")


def needs(holds: Callable[[], object], what: str) -> None:
    waiting.needs(holds, what, 20)


def shell(line: str) -> str:
    return subprocess.run(line, shell=True, check=True, capture_output=True, text=True).stdout


def packet_rate(seconds: float) -> int:
    def count() -> int:
        return int(Path("/proc/net/dev").read_text().split("lo:")[1].split()[1])

    before, began = count(), now()
    time.sleep(seconds)
    return round((count() - before) / (now() - began))


class Small(Cluster):
    """Three keepers and three poles in one area, and `abroad` in another. Each row of the first table has a gateway."""

    may_be_unconfirmed = ()

    def __init__(self, poletop: str, program: str, abroad: Sequence[str] = (), **tables: Sequence[str]) -> None:
        super().__init__(poletop, KEEPERS, [*POLES, *abroad])
        self.areas = dict.fromkeys(abroad, "b")
        self.gateway_table, lines = next(iter(tables.items()))
        self.gateways = [line.split(",")[0] for line in lines[1:]]
        write("first.rules", program)
        self.lay_out(tables)

    def up(self) -> "Small":
        self.start(*self.controllers, *self.gateways)
        self.must("deploy first.rules --grid cluster/grid")
        return self

    def attend(self, name: str, line: str, lines: int = 1) -> None:
        """Starts a command that stays, with the role `operate`, and waits for so many lines of its output."""
        self.spawn(name, line, "operate", stdout=subprocess.PIPE)
        output = self.processes[name].stdout
        assert output
        for _ in range(lines):
            output.readline()

    def cut(self, some: Sequence[str], others: Sequence[str]) -> None:
        a, b = (",".join(self.addresses[name].split(":")[1] for name in names) for names in (some, others))
        drop(*(f"udp sport {{{x}}} udp dport {{{y}}}" for x, y in ((a, b), (b, a))))


class Equipment(SocketClient):
    """It keeps sending `readings`, which a case may replace with others or with a function that gives them."""

    knows_ended = False

    def __init__(self, cluster: Small, gateway: str, readings: Readings) -> None:
        self.readings: Readings | Callable[[], Readings] = readings
        self.writes: list[dict[str, Any]] = []
        super().__init__(cluster.socket(gateway), sorted({device for device, _ in readings}), self._measure)

    @property
    def value(self) -> Any:
        return self.writes[-1]["value"] if self.writes else None

    def hear(self, text: str, link: socket.socket) -> None:
        if (line := json.loads(text))["type"] == "write":
            self.writes.append(line | {"at": now()})

    def _measure(self) -> Readings:
        return readings() if callable(readings := self.readings) else readings
