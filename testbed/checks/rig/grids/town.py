"""A few feeders with a few inverters on each bus. Every gateway is offered every inverter, so they can move."""

import shutil
from collections.abc import Iterable

from ..cluster import Cluster, Tables
from ..equipment import Bus
from ..record import Write
from ..story import needs, write
from .street import STREET

HEAD = STREET + "failsafe limit(I, 1.5) if inverter(I, _, _).\n"
RATED = HEAD + "limit(I, R) if inverter(I, B, R), voltage(B, _).\n"


def small_grid(buses: int = 3, each: int = 2, feeders: int = 2) -> dict[str, list[str]]:
    return {
        "feeder": ["id,controller", *(f"f{n + 1},p{n % 3 + 1}" for n in range(feeders))],
        "bus": ["id,feeder,controller", *(f"b{n + 1},f{n % feeders + 1},p{n % 3 + 1}" for n in range(buses))],
        "inverter": ["id,bus,rated_kw", *(f"i{n + 1},b{n // each + 1},5" for n in range(buses * each))],
    }


class Town(Cluster):
    def __init__(self, poletop: str, program: str, tables: Tables | None = None) -> None:
        super().__init__(poletop, poles=("p1", "p2", "p3"))
        tables = tables or small_grid()
        self.gateways = ["bus/" + line.split(",")[0] for line in tables["bus"][1:]]
        self.inverters = [line.split(",")[0] for line in tables["inverter"][1:]]
        write("first.rules", program)
        self.lay_out(tables)

    def up(self, wait: bool = True) -> "Town":
        self.start(*self.controllers, *self.gateways)
        self.must("deploy first.rules --grid cluster/grid")
        for gateway in self.gateways:
            Bus(self, gateway, [f"inverter/{it}" for it in self.inverters])
        if wait:
            needs(lambda: all(self.source(it) == "rule" for it in self.inverters), "control")
        return self

    def start(self, *nodes: str) -> None:
        for node in nodes:
            if "/" in node:
                self.configure(node, trust_clock=True)
            super().start(node)

    def last(self, inverter: str) -> Write:
        return self.record.last(f"inverter/{inverter}")

    def value(self, inverter: str) -> float | None:
        return self.last(inverter).get("value")

    def source(self, inverter: str) -> str | None:
        return self.last(inverter).get("source")

    def values(self) -> dict[str, float | None]:
        return {it: self.value(it) for it in self.inverters}

    def since(self, began: float, inverter: str | None = None) -> list[Write]:
        return [it for it in self.record.writes if it["at"] >= began and inverter in (None, it["device"].split("/")[1])]


def brief(writes: Iterable[Write], began: float) -> list[tuple[float, str, float, str]]:
    return [(round(it["at"] - began, 2), it["device"].split("/")[1], it["value"], it["source"]) for it in writes]


def planned_move(poletop: str, by_cells: bool) -> Town:
    """The grid in `next` moves i1 to b2, by renaming two columns or else by changing their cells."""
    tables = small_grid()
    rows = [
        (*line.split(","), "b2" if line.startswith("i1,") else line.split(",")[1]) for line in tables["inverter"][1:]
    ]
    tables["inverter"] = ["id,bus,rated_kw,planned_bus", *map(",".join, rows)]
    town = Town(poletop, RATED, tables).up()
    shutil.copytree("cluster/grid", "next")
    if by_cells:
        write("next/inverter.csv", "id,bus,rated_kw,old_bus", *(f"{i},{new},{kw},{old}" for i, old, kw, new in rows))
    else:
        write("next/inverter.csv", "id,old_bus,rated_kw,bus", *map(",".join, rows))
    return town
