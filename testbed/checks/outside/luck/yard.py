"""Modbus equipment under test. Each piece has a bus and a gateway of its own name, so that one cluster tries many."""
from collections.abc import Callable, Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from time import sleep
from typing import TypeVar

from .bench import Bench, Client, background, now, write
from .sunspec import NOMINAL_V, Inverter

T = TypeVar("T")

# Each `lamp` shows something of the inverter of its name. It is on a socket, at another pole.
TABLES = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
table lamp(id; bus, inverter) at bus.
"""


class Yard(Bench):
    def __init__(self, poletop: str, names: Iterable[str], links: str = "direct") -> None:
        super().__init__(poletop, links)
        self.names = list(names)
        self.init(bus=["id,controller", "hub,p2", *(f"{name},p1" for name in self.names)],
                  inverter=["id,bus", *(f"{name},{name}" for name in self.names)],
                  lamp=["id,bus,inverter", *(f"{name},hub,{name}" for name in self.names)])
        self.lamps = Client(self, "bus/hub", [f"lamp/{name}" for name in self.names], dict)

    def up(self, program: str) -> None:
        self.start(*self.controllers, "bus/hub", *(f"bus/{name}" for name in self.names))
        self.deploy(TABLES + program)

    def wire_inverter(self, name: str, inverter: Inverter, place: str = "", nominal_v: int = NOMINAL_V, more: str = "") -> None:
        self.wire(f"bus/{name}", "[[sunspec]]", f'device = "inverter/{name}"', place or inverter.place, f"nominal_v = {nominal_v}", f'voltage_for = "bus/{name}"', more)

    def wire_map(self, name: str, place: str, register_map: str, gateway: str = "") -> None:
        write(f"{name}.toml", register_map if "signs_of_life" in register_map else f"signs_of_life = []\n{register_map}")
        self.wire(f"bus/{gateway or name}", "[[modbus]]", f'device = "inverter/{name}"', place, f'map = "{Path(name).resolve()}.toml"')


def traces(probes: Mapping[str, Callable[[], T]]) -> dict[str, list[tuple[float, T]]]:
    """Looks at each a hundred times a second from now on, and keeps the changes."""
    found = {name: [(now(), probe())] for name, probe in probes.items()}

    def look() -> None:
        while True:
            for name, probe in probes.items():
                if (value := probe()) != found[name][-1][1]:
                    found[name].append((now(), value))
            sleep(0.01)

    background(look)
    return found


def each(stories: Mapping[str, Callable[[], T]]) -> dict[str, T]:
    """Plays them side by side."""
    with ThreadPoolExecutor(len(stories)) as pool:
        return dict(zip(stories, pool.map(lambda story: story(), stories.values()), strict=True))
