"""Nodes whose monotonic clocks stand still while they are paused, as a virtual machine's may, or whose calendars are wrong."""

import mmap
import struct
import subprocess
from collections.abc import Iterable
from pathlib import Path
from time import sleep

from .processes import Processes
from .waiting import now


def _preload() -> str:
    if not (library := Path("clocks.so").resolve()).exists():
        subprocess.run(["cc", "-O1", "-shared", "-fPIC", "-o", library, Path(__file__).with_suffix(".c")], check=True)
    return f"LD_PRELOAD={library}"


def calendar_ahead(seconds: float) -> list[str]:
    """What must come before a command for its calendar to be so far ahead."""
    return ["env", f"CALENDAR_AHEAD={seconds:.0f}", _preload()]


class Clocks:
    """Make it before the nodes start. Each gets a clock of its own, which began a second after the last one's."""

    def __init__(self, cluster: Processes, nodes: Iterable[str]) -> None:
        self.cluster = cluster
        self._lost: dict[str, mmap.mmap] = {}
        self._since: dict[str, float] = {}
        for place, node in enumerate(nodes):
            path = Path(f"{node.replace('/', '-')}.clock").resolve()
            path.write_bytes(struct.pack("q", place * 10**9))
            with path.open("r+b") as file:
                self._lost[node] = mmap.mmap(file.fileno(), 8)
            cluster.wrappers[node] = ["env", f"LOST_TIME={path}", _preload()]

    def behind(self, node: str) -> float:
        """By how many seconds its clock is behind `now`."""
        return int(struct.unpack("q", self._lost[node])[0]) / 1e9

    def is_still(self, node: str) -> bool:
        return node in self._since

    def pause(self, *nodes: str) -> None:
        self.cluster.pause(*nodes)
        # Each thread must have stopped, or its clock would go back.
        sleep(0.03)
        self._since |= dict.fromkeys(nodes, now())

    def resume(self, *nodes: str) -> None:
        for node in nodes:
            self._lost[node][:] = struct.pack("q", int((self.behind(node) + now() - self._since[node]) * 1e9))
            del self._since[node]
        self.cluster.resume(*nodes)
