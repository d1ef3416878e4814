"""Three buses whose inverters each have a `kept` latch. Things happen at the first."""

import os
import subprocess
from time import sleep

from ..cluster import Cluster
from ..story import needs
from .three_buses import TOLERANT_TABLES, ThreeBuses

LATCH = """state trip(inverter; x: 0..1 starts 0) at inverter kept.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
next trip(I, 1) if inverter(I, B), voltage(B, V), V > 1.1.
next trip(I, 0) if inverter(I, B), voltage(B, V), V < 0.9.
limit(I, 5 - 5 * X) if trip(I, X).
"""
ANY_LATCH_CUTS_ALL = """state trip(inverter; x: 0..1 starts 0) at inverter optional kept.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
next trip(I, 1) if inverter(I, B), voltage(B, V), V > 1.1.
tripped(1) if trip(_, 1).
limit(I, 5) if inverter(I, _).
limit(I, 0) if inverter(I, _), tripped(1).
"""


def pressed(trips: str) -> str:
    """A program in which these rules trip a latch. They can read the fact `press` and the highest voltage, `top`."""
    return f"""fact press(inverter) at inverter.
fact cap(inverter; kw: number) at inverter.
state trip(inverter; x: 0..1 starts 0) at inverter.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
top(max V) if voltage(_, V).
{trips}
limit(I, 5) if inverter(I, _), top(V), V < 2.
limit(I, K) if cap(I, K).
limit(I, 0) if trip(I, 1).
"""


class Latches(ThreeBuses):
    def __init__(self, poletop: str, program: str = LATCH, limit: int = 5) -> None:
        super().__init__(poletop, program, [1.0] * 3)
        self.await_limit(limit)
        sleep(2)

    def await_limit(self, limit: int) -> None:
        needs(lambda: self.record.computed("inverter/i0") == limit, f"a limit of {limit}")

    def drive(self, pu: float, limit: int, then_s: float = 2) -> None:
        """Holds the voltage there until the inverter has that limit."""
        self.pu[0] = pu
        self.await_limit(limit)
        self.pu[0] = 1.0
        sleep(then_s)

    def lifts_at_a_start(self, why_not: str) -> list[str]:
        self.start("bus/b0")
        sleep(8)
        needs(lambda: self.record.computed("inverter/i0") is not None, "control again")
        return [f"{why_not}, and i0 has 5 kW by rule"] * (self.record.computed("inverter/i0") == 5)


def slow_the_disk(cluster: Cluster, gateway: str, ms: int) -> None:
    """Restarts the gateway, so that each of its syncs takes that long."""
    calls = (f"int {it}(int fd) {{ usleep({ms}000); return syscall(SYS_{it}, fd); }}\n" for it in ("fsync", "fdatasync"))
    source = "#include <unistd.h>\n#include <sys/syscall.h>\n" + "".join(calls)
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "slow.so", "-x", "c", "-"], input=source, text=True, check=True)
    cluster.stop(gateway)
    os.environ["LD_PRELOAD"] = os.path.abspath("slow.so")
    cluster.start(gateway)
    del os.environ["LD_PRELOAD"]


def held_device(poletop: str, program: str, is_moved: bool) -> ThreeBuses:
    """Voltages are `optional`. b0 dies, and its inverter is moved to b1, where it waits to be released."""
    cluster = ThreeBuses(poletop, program, [1.0] * 3, TOLERANT_TABLES)
    needs(lambda: cluster.record.computed("inverter/i0") == 5, "control")
    sleep(2)
    cluster.kill("bus/b0")
    sleep(4)
    if is_moved:
        cluster.move("i0", "b1")
    sleep(12)
    return cluster
