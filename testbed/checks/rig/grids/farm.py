"""A grid for trying limits. No process may take over 4 GB."""

import re
import resource
from pathlib import Path

from ..cluster import Cluster
from ..equipment import Bus
from ..story import needs

PROGRAM = """table bus(id; controller) at controller.
table inverter(id; bus, rated_kw: number) at bus.
input voltage(bus; pu: number) at bus.
fact cap(inverter; kw: number) at inverter.
output limit(inverter; kw: number) at inverter.
failsafe limit(I, 1) if inverter(I, _, _).
limit(I, R) if inverter(I, B, R), voltage(B, _), not cap(I, _).
limit(I, K) if inverter(I, B, _), voltage(B, _), cap(I, K).
"""
SCHEDULED = """table bus(id; controller) at controller.
table inverter(id; bus, rated_kw: number) at bus.
schedule envelope(inverter; kw: 0..1000) at inverter.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _, _).
limit(I, min(R, K)) if inverter(I, _, R), envelope(I, K).
"""


class Farm(Cluster):
    def __init__(self, poletop: str, poles: int = 2) -> None:
        super().__init__(poletop, poles=[f"p{n + 1}" for n in range(poles)])
        self.runs_edge = True
        self.equipment: list[Bus] = []

    def start(self, *nodes: str) -> None:
        for node in nodes:
            super().start(node)
            resource.prlimit(self.processes[node].pid, resource.RLIMIT_DATA, (4 << 30, 4 << 30))

    def simple(self, buses: int = 2, each: int = 2, flags: str = "") -> None:
        """Inverter `iB_N` is on bus `bB`, and is set to 5 while all is well and to 1 in fail-safe."""
        self.init(
            flags,
            bus=["id,controller", *(f"b{b},{self.poles[b % 2]}" for b in range(buses))],
            inverter=["id,bus,rated_kw", *(f"i{b}_{n},b{b},5" for b in range(buses) for n in range(each))],
        )
        self.start(*self.controllers, *(f"bus/b{b}" for b in range(buses)))
        self.equipment = [Bus(self, f"bus/b{b}", [f"inverter/i{b}_{n}" for n in range(each)]) for b in range(buses)]
        self.deploy(PROGRAM)
        needs(lambda: self.all_hold(5), "every inverter at 5", 30)

    def all_hold(self, value: float) -> bool:
        return all(it.held(device) == value for it in self.equipment for device in it.devices)

    def rss(self, node: str) -> int:
        """In MB."""
        found = re.search(r"VmRSS:\s+(\d+)", Path(f"/proc/{self.processes[node].pid}/status").read_text())
        return int(found[1]) // 1024 if found else 0
