"""A few real processes in the current folder, each at a loopback address of its own, and clients of the gateways' sockets."""
import json
import os
import socket
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from rig import waiting
from rig.cluster import KEEPERS
from rig.equipment import Readings, SocketClient, send
from rig.files import write
from rig.network import Spread
from rig.waiting import background, now

__all__ = ["KEEPERS", "POLES", "Bench", "Case", "Client", "Findings", "Readings", "Write", "background", "needs", "now", "until", "write"]

Findings = Iterator[tuple[str, bool, object]]  # what is promised, whether it was kept, and what was seen
Case = Callable[[str], Findings]  # given the path of the binary

POLES = ("p1", "p2", "p3", "p4")


def until(holds: Callable[[], object], seconds: float) -> bool:
    return bool(waiting.until(holds, seconds, gap=0.02))


def needs(holds: Callable[[], object], what: str, seconds: float = 30) -> None:
    waiting.needs(holds, what, seconds, gap=0.02)


class Bench(Spread):
    """Three keepers and four poles in one area, and the poles `abroad`, of which `q1` is in the area `q`."""

    gateway_link = os.environ.get("GATEWAY_LINK", "")
    may_be_unconfirmed = ("stop", "override")

    def __init__(self, poletop: str, links: str = "direct", abroad: Sequence[str] = (), keepers: Sequence[str] = KEEPERS) -> None:
        rows = dict.fromkeys(keepers, "a,substation") | dict.fromkeys(POLES, "a,pole") | {name: f"{name[:-1]},pole" for name in abroad}
        super().__init__(poletop, rows, links, workers=4)
        self.keepers = list(keepers)

    def limit_disks(self, *nodes: str) -> None:
        for node in nodes:
            self.disk(node).limit("8m")

    def free_disks(self) -> None:
        for node in self.hosts:
            self.disk(node).free()

    def copy_disk(self, node: str) -> Callable[[], None]:
        """Gives a function that puts back the disk as it is now."""
        self.disk(node).copy_to(copy := Path(f"disks/{node}/{now()}"))
        return partial(self.disk(node).put_back, copy)

    def deploy(self, program: str, flags: str = "--grid cluster/grid --yes") -> str:
        write("program.rules", program)
        return self.must(f"deploy program.rules {flags} --timeout 30s")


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


class Client(SocketClient):
    """It keeps every write, and says that each is written."""

    def __init__(self, bench: Bench, gateway: str, devices: Iterable[str], measure: Callable[[], Readings]) -> None:
        self.writes: dict[tuple[str, str], list[Write]] = {}
        self.log = Path(f"{gateway.replace('/', '-')}.writes")
        super().__init__(bench.socket(gateway), devices, measure)

    def of(self, device: str, output: str) -> list[Write]:
        return self.writes.setdefault((device, output), [])

    def held(self, device: str, output: str, at: float | None = None) -> float | None:
        """As driver-socket.md asks, it applies the fail-safe by itself when a lease ends."""
        at = at or now()
        last = next((it for it in reversed(self.of(device, output)) if it.at <= at), None)
        if last is None:
            return None
        return last.failsafe if last.source == "rule" and last.expires and last.expires < at else last.value

    def hear(self, text: str, link: socket.socket) -> None:
        line = json.loads(text)
        if line["type"] == "write":
            with self.log.open("a") as log:
                log.write(f"{now():.3f} {text}")
            self.of(line["device"], line["output"]).append(
                Write(now(), line["value"], line["source"], line["revision"], line["version"], line["failsafe"], line["expires"], line["new"]))
            send(link, type="status", status="written", **{key: line[key] for key in ("device", "output", "value")})
        elif line["type"] == "renew" and (writes := self.of(line["device"], line["output"])):
            writes[-1].expires = line["expires"]
        elif line["type"] == "ended" and (writes := self.of(line["device"], line["output"])) and writes[-1].expires:
            writes[-1].expires = min(writes[-1].expires, now())
