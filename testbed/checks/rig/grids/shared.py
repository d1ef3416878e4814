"""Two feeders whose inverters several programs limit, under any lease."""

from ..cluster import Done
from ..equipment import Equipment, Readings
from ..story import needs, write
from .network import Network

TABLES = """table feeder(id; controller) at controller.
table bus(id; feeder, controller) at controller.
table inverter(id; bus, rated_kw: number) at bus.
"""
LIMIT = "output limit(inverter; kw: number) at inverter take min.\n"
VOLTAGE = "input voltage(bus; pu: number) at bus.\n"
# Each inverter has 10 while its feeder is normal, 3 while it is high, and 2 in fail-safe.
STEPPED = f"""{VOLTAGE}failsafe limit(I, 2) if inverter(I, _, _).
peak(F, max V) if voltage(B, V), bus(B, F, _).
limit(I, R) if inverter(I, B, R), bus(B, F, _), peak(F, V), V <= 1.05.
limit(I, 3) if inverter(I, B, _), bus(B, F, _), peak(F, V), V > 1.05.
"""
GATEWAYS = ("bus/b0", "bus/b1", "bus/b2")


class Timed(Equipment):
    """It tells the gateway that it ends a lease by itself, and reads its limits back."""

    has_own_timer = True

    def statuses(self) -> list[dict[str, object]]:
        held = {it: self.held(it) for it in self.devices}
        return [{"device": it, "output": "limit", "value": value} for it, value in held.items() if value is not None]


class Shared(Network):
    """Inverter `iN`, of 10 kW, is on bus `bN`. The last bus is on `f2`. `pu` has each voltage, or 0 while its meter is silent."""

    def __init__(self, poletop: str, flags: str = "", links: str = "clean") -> None:
        super().__init__(poletop, {f"s{n}": "a,substation" for n in range(3)} | {"p0": "a,pole", "p1": "a,pole"}, links)
        self.keepers, self.pu, self.has_grid = ["s0", "s1", "s2"], [1.0, 1.0, 1.0], False
        self.init(
            flags,
            feeder=["id,controller", "f1,p0", "f2,p1"],
            bus=["id,feeder,controller", "b0,f1,p0", "b1,f1,p0", "b2,f2,p1"],
            inverter=["id,bus,rated_kw", *(f"i{n},b{n},10" for n in range(3))],
        )
        self.start(*self.controllers, *GATEWAYS)
        self.sites = [self._equip(place) for place in range(3)]

    def _equip(self, place: int) -> Equipment:
        bus = GATEWAYS[place]

        def measure() -> Readings:
            return {(bus, "voltage"): {"pu": self.pu[place]}} if self.pu[place] else {}

        return Timed(self, bus, [bus, f"inverter/i{place}"], measure)

    def add_program(self, name: str, text: str, flags: str = "--yes", role: str = "administer") -> Done:
        write(f"{name}.rules", text)
        grid, self.has_grid = "" if self.has_grid else "--grid cluster/grid", True
        return self.show(f"deploy {name}.rules {grid} {flags} --timeout 60s", role)

    def limits(self) -> list[float | None]:
        return [self.record.held(f"inverter/i{n}") for n in range(3)]

    def await_limits(self, *values: float) -> None:
        needs(lambda: self.limits() == list(values), f"the limits {values}")

    def trail(self, place: int, since: float, output: str = "limit") -> list[tuple[float, float, str]]:
        """When each write came, with its value and source."""
        writes = self.record.of(f"inverter/i{place}", output)
        return [(round(it["at"] - since, 2), it["value"], it["source"]) for it in writes if it["at"] > since]


def program(heading: str, rules: str, output: str = LIMIT) -> str:
    return f"{heading}\n{TABLES}{output}{rules}"
