"""The benchmark's processes: which cores each has, and the stand-in for the depots."""

import os
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Sequence
from pathlib import Path

KEEPERS = ["k1", "k2", "k3", "k4", "k5"]
CORES_OF_A_KEEPER = 4


def share_cores() -> tuple[list[list[int]], list[int]]:
    """Those of each keeper, and those of all else. With fewer than 24, everyone shares them all."""
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < (len(KEEPERS) + 1) * CORES_OF_A_KEEPER:
        return [cores for _ in KEEPERS], cores
    own = [cores[CORES_OF_A_KEEPER * place :][:CORES_OF_A_KEEPER] for place in range(len(KEEPERS))]
    return own, cores[CORES_OF_A_KEEPER * len(KEEPERS) :]


def on_cores(cores: Sequence[int], *words: str | Path) -> list[str | Path]:
    return ["taskset", "--cpu-list", ",".join(map(str, cores)), *words]


def wait_until(is_so: Callable[[], bool], deadline: float) -> bool:
    while not is_so():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.005)
    return True


def children_of(pid: int) -> list[int]:
    return [int(child) for it in Path(f"/proc/{pid}/task").glob("*/children") for child in it.read_text().split()]


def resident_bytes(pid: int) -> int:
    """With its children, which for a keeper are its compilers. A process that has just ended has none."""
    try:
        pages = int(Path(f"/proc/{pid}/statm").read_text().split()[1])
        children = children_of(pid)
    except (FileNotFoundError, ProcessLookupError):
        return 0
    return pages * os.sysconf("SC_PAGE_SIZE") + sum(map(resident_bytes, children))


class Depots:
    """One run of `poletop-depots`, and the totals that it has printed."""

    def __init__(self, command: Sequence[str | Path]) -> None:
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.totals: dict[str, int] = {}
        threading.Thread(target=self._listen, daemon=True).start()
        wait_until(lambda: "started" in self.totals or self.process.poll() is not None, float("inf"))
        if "started" not in self.totals:
            raise SystemExit("poletop-depots did not start")

    def _listen(self) -> None:
        for line in self.process.stdout or []:
            name, total = line.split()
            self.totals[name] = int(total)

    def stocked_since(self, revision: int) -> int:
        """Changes that wait together are planned under the last one's revision, so later ones count too."""
        totals = [(name.partition("-"), total) for name, total in list(self.totals.items())]
        return sum(total for (kind, _, it), total in totals if kind == "stocked" and int(it) >= revision)

    def pause(self) -> None:
        self.process.send_signal(signal.SIGSTOP)

    def resume(self) -> None:
        self.process.send_signal(signal.SIGCONT)

    def stop(self) -> None:
        self.process.kill()
        self.process.wait()

    def finish(self) -> None:
        """Lets it write its record first."""
        if self.process.stdin:
            self.process.stdin.close()
        self.process.wait()
