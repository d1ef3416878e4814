"""Three buses with a gateway and some inverters each. Every gateway reaches every inverter, so that those can be moved."""

from ..story import now
from .network import Network

TABLES = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
input voltage(bus; pu: number) at bus.
"""
TOLERANT_TABLES = TABLES.replace("pu: number) at bus.", "pu: number) at bus optional.")


class ThreeBuses(Network):
    """`pu` has the voltage of each bus, or 0 while its meter is silent."""

    def __init__(self, poletop: str, program: str, pu: list[float], tables: str = TABLES, inverters: int = 3) -> None:
        nodes = {f"s{n}": "a,substation" for n in range(3)} | {"p0": "a,pole", "p1": "a,pole"}
        super().__init__(poletop, nodes, "clean")
        rows = [f"i{n},b{n % 3}" for n in range(inverters)]
        self.init(bus=["id,controller", "b0,p0", "b1,p0", "b2,p1"], inverter=["id,bus", *rows])
        self.inverters = [f"inverter/i{n}" for n in range(inverters)]
        self.pu, self.moved_at = pu, now()
        for place in range(3):
            self._start_bus(place)
        self.start(*nodes)
        self.deploy(tables + program)

    def _start_bus(self, place: int) -> None:
        bus, inverters = f"bus/b{place}", self.inverters
        self.start(bus)
        self.equip(bus, [bus, *inverters], lambda: {(bus, "voltage"): {"pu": self.pu[place]}} if self.pu[place] else {})

    def move(self, inverter: str, bus: str) -> None:
        self.moved_at = now()
        self.must(f"grid put inverter id={inverter} bus={bus}")

    def writes(self, device: str, since: float, output: str = "limit") -> list[tuple[float, str, float]]:
        """The value and source of each, and how long after `since` it came."""
        found = [it for it in self.record.of(device, output) if it["at"] > since]
        return [(it["value"], it["source"], round(it["at"] - since, 2)) for it in found]

    def actuations(self, device: str, since: float, output: str) -> list[tuple[float, float]]:
        """The value of each write that the client is told is new, and how long after `since` it came."""
        found = [it for it in self.record.of(device, output) if it["at"] > since and it["new"]]
        return [(it["value"], round(it["at"] - since, 2)) for it in found]

    def values_since_the_move(self, device: str, output: str = "limit") -> list[float]:
        return [it["value"] for it in self.record.of(device, output) if it["at"] > self.moved_at]
