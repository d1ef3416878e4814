"""A feeder of six buses. The last reads an `optional` 1.08 pu throughout, so all should be cut to 2 kW or less."""

from ..story import needs
from .network import Network

UNCUT = """table feeder(id; controller) at controller.
table bus(id; feeder, controller) at controller.
fact rating(feeder; kw: number) at feeder.
input voltage(bus; pu: number) at bus optional.
output limit(bus; kw: number) at bus take min.
failsafe limit(B, 1) if bus(B, _, _).
over(F) if voltage(B, V), bus(B, F, _), V > 1.05.
limit(B, Kw) if bus(B, F, _), rating(F, Kw).
"""
CUT = UNCUT + "limit(B, 2) if bus(B, F, _), over(F).\n"


class HighBus(Network):
    def __init__(self, poletop: str) -> None:
        super().__init__(
            poletop, {f"s{n}": "a,substation" for n in range(3)} | {"p0": "a,pole", "p1": "a,pole"}, "clean"
        )
        self.buses = [f"bus/b{n}" for n in range(6)]
        self.init(
            feeder=["id,controller", "f,p0"],
            bus=["id,feeder,controller", *(f"b{n},f,p{n % 2}" for n in range(6))],
            rating=["feeder,kw", "f,10"],
        )
        self.start(*self.controllers, *self.buses)

    def deploy_the_cut(self) -> None:
        """Gives each bus its meter first."""
        for bus in self.buses:
            self.equip(bus, [bus], {(bus, "voltage"): {"pu": 1.08 if bus == self.buses[-1] else 1}}.copy)
        self.deploy(CUT)

    def await_the_cut(self) -> None:
        needs(lambda: all(1 < (self.record.computed(bus) or 0) <= 2 for bus in self.buses), "the cut")
