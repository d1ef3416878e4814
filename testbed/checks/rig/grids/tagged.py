"""Buses with an inverter and a switch, which a crew can tag."""

from functools import partial

from ..equipment import Readings
from ..story import needs, now, write
from .network import Network

PROGRAM = """table bus(id; controller) at controller.
fact tag(bus) at bus.
input voltage(bus; pu: number) at bus.
output limit(bus; kw: number) at bus take min.
output close(bus; on: 0..1) at bus hold.
failsafe limit(B, 0) if bus(B, _).
limit(B, 10) if voltage(B, V), V < 1.05.
limit(B, 0) if tag(B).
close(B, 0) if voltage(B, V), V > 0.99, not tag(B).
close(B, 1) if voltage(B, V), V < 0.97, not tag(B).
"""
AREA = {"s3": "b,substation", "p0": "b,pole", "p1": "b,pole"}
BUS = "bus/b0"


def under_control(poletop: str) -> tuple[Network, Readings]:
    """One bus, in an area that has no keeper. Its limit is 10 and its switch open. The story may change the readings."""
    cluster = Network(poletop, {f"s{n}": "a,substation" for n in range(3)} | AREA, "standard")
    record, readings = cluster.record, {(BUS, "voltage"): {"pu": 1.0}}
    cluster.init("--keepers s0,s1,s2", bus=["id,controller", "b0,p0"])
    cluster.start(*cluster.controllers, BUS)
    cluster.equip(BUS, [BUS], readings.copy)
    cluster.deploy(PROGRAM)
    needs(lambda: record.computed(BUS) == 10 and record.computed(BUS, "close") == 0, "control")
    return cluster, readings


class Switches(Network):
    """Buses at p0 that all read `pu`. With `are_apart` they are in an area of their own, with one of the keepers."""

    def __init__(self, poletop: str, count: int, program: str = PROGRAM, are_apart: bool = False) -> None:
        area = "b" if are_apart else "a"
        near = {"s2": f"{area},substation", "p0": f"{area},pole", "p1": f"{area},pole"}
        super().__init__(poletop, {"s0": "a,substation", "s1": "a,substation"} | near, "standard")
        self.near, self.buses, self.pu = list(near), [f"bus/b{n}" for n in range(count)], 1.0
        self.init(bus=["id,controller", *(f"b{n},p0" for n in range(count))])
        self.start(*self.controllers, *self.buses)
        for bus in self.buses:
            self.equip(bus, [bus], partial(self._voltage, bus))
        self.deploy(program)

    def _voltage(self, bus: str) -> Readings:
        return {(bus, "voltage"): {"pu": self.pu}}

    def await_control(self) -> None:
        computed = self.record.computed
        needs(lambda: all(computed(it) == 10 and computed(it, "close") == 0 for it in self.buses), "control")

    def tag_in_failsafe(self) -> float:
        """Once all have failed safe it tags them, and lowers the voltage to where a switch closes. Gives when."""
        needs(lambda: all(self.record.held(it) == 0 for it in self.buses), "the fail-safes")
        self.await_leader()
        write("tags.csv", "bus", *(it.removeprefix("bus/") for it in self.buses))
        self.must("put tag --from tags.csv")
        saved, self.pu = now(), 0.95
        return saved

    def raised_since(self, saved: float) -> list[str]:
        """Waits for the tags to be in force, and gives each write that went against them."""
        needs(lambda: all(self.record.computed(it) == 0 for it in self.buses), "the tags in force")
        return [
            f"{it['at'] - saved:.1f} s after its tag was saved, {it['device']} got {it['output']} = {it['value']}"
            for it in self.record.writes
            if it["at"] > saved and it["value"] > 0
        ]
