"""Two SunSpec inverters, whose gateways get back the disks that they had at a limit of 4 kW and a fail-safe of 3."""

import shutil
from time import sleep

from ..story import background, needs
from ..sunspec import Inverter
from .street import Street

READS = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
input voltage(bus; pu: number) at bus.
"""
LIMIT = READS + "output limit(inverter; kw: number) at inverter"


def gives(kw: int, over_pu: int = 0) -> str:
    return f"limit(I, {kw}) if inverter(I, B), voltage(B, V), V > {over_pu}.\n"


def holding(kw: int, over_pu: int = 0) -> str:
    return f"{LIMIT} hold.\n{gives(kw, over_pu)}"


class OldDisks(Street):
    def __init__(self, poletop: str) -> None:
        self.inverters = {f"i{kind}": Inverter(kind) for kind in (103, 701)}
        self.gateways = [f"bus/{it}" for it in self.inverters]
        super().__init__(
            poletop,
            bus=["id,controller", *(f"{it},p1" for it in self.inverters)],
            inverter=["id,bus", *(f"{it},{it}" for it in self.inverters)],
        )
        for name, inverter in self.inverters.items():
            self.wire(f"bus/{name}", inverter.entry(name, name))
        self.start(*self.controllers, *self.gateways)
        self.deploy(f"{LIMIT}.\nfailsafe limit(I, 3) if inverter(I, _).\n{gives(4)}")
        self.all_at(80)
        for it in self.gateways:
            shutil.copytree(self.folder(it) / "data", f"copies/{it}", ignore=shutil.ignore_patterns("*.sock", "*.draft"))

    def all_at(self, percent: int) -> None:
        needs(lambda: all(it.percent() == percent for it in self.inverters.values()), f"{percent}%")

    def moves_on_old_disks(self, is_blackout: bool) -> list[str]:
        """Each limit that moves once the old disks are back. After a blackout, the keepers are 6 s behind the rest."""
        sleep(5)
        seen = {name: [it.percent()] for name, it in self.inverters.items()}

        def look() -> None:
            while True:
                for name, inverter in self.inverters.items():
                    if (percent := inverter.percent()) != seen[name][-1]:
                        seen[name].append(percent)
                sleep(0.01)

        background(look)
        self.kill(*self.controllers * is_blackout, *self.gateways)
        self.wipe(*self.gateways)
        for it in self.gateways:
            shutil.copytree(f"copies/{it}", self.folder(it) / "data")
        self.start(*self.poles * is_blackout, *self.gateways)
        sleep(6)
        self.start(*self.keepers * is_blackout)
        sleep(20)
        return [f"the limit of {name} went through {trace}, in percent" for name, trace in seen.items() if trace[1:]]
