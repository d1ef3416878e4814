"""An inverter with a `kept` latch, which its power trips and resets."""

from shutil import rmtree
from time import sleep

from ..cluster import Cluster
from ..equipment import equip
from ..story import needs
from .capped import capped

PROGRAM = capped(failsafe_kw=0)
PROGRAM += """state trip(inverter; x: 0..1 starts 0) at inverter kept.
next trip(I, 1) if power(I, P), P > 50.
next trip(I, 0) if power(I, P), P < 0.
limit(I, 1) if trip(I, X), X > 0.5.
"""


class Latched(Cluster):
    """It starts with a latch that has tripped and been reset three times."""

    def __init__(self, poletop: str) -> None:
        super().__init__(poletop)
        self.power: dict[str, float] = {}
        self.init(bus=["id,controller", "a,p1", "b,p2"], inverter=["id,bus", "i1,a", "i2,b"])
        self.start(*self.controllers, "bus/a", "bus/b")
        self.equipment, _ = equip(self, "bus/a", ["i1"], self.power), equip(self, "bus/b", ["i2"])
        self.deploy(PROGRAM)
        for _ in range(3):
            self.trip()
            self.reset()

    def limit(self) -> float | None:
        return self.equipment.computed("inverter/i1")

    def jump(self, kw: float, limit: float) -> None:
        self.power["i1"] = kw
        needs(lambda: self.limit() == limit, f"a limit of {limit}")
        self.power.clear()
        sleep(1.5)

    def trip(self) -> None:
        self.jump(60, 1)

    def reset(self) -> None:
        self.jump(-1, 100)

    def go_on_under_a_stopgap(self, with_an_empty_gateway: bool) -> None:
        """Every keeper is lost, just after `night.backup` was made."""
        self.must("backup night.backup")
        self.kill("bus/a")
        if with_an_empty_gateway:
            self.wipe("bus/a")
            # Its hosts would remember its rows.
            self.kill(*self.poles)
            for pole in self.poles:
                rmtree(self.disk(pole).path / "records", ignore_errors=True)
            self.start(*self.poles)
        self.lose_every_keeper()
        self.start("bus/a")
        self.deploy(PROGRAM)
        self.jump(3, 100)
