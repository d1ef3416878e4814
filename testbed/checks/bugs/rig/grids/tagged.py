"""One bus with an inverter and a switch, in an area that has no keeper."""

from ..equipment import Readings
from ..story import needs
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
    """Its limit is 10 and its switch open. The story may change the readings."""
    cluster = Network(poletop, {f"s{n}": "a,substation" for n in range(3)} | AREA, "standard")
    record, readings = cluster.record, {(BUS, "voltage"): {"pu": 1.0}}
    cluster.init("--keepers s0,s1,s2", bus=["id,controller", "b0,p0"])
    cluster.start(*cluster.controllers, BUS)
    cluster.equip(BUS, [BUS], readings.copy)
    cluster.deploy(PROGRAM)
    needs(lambda: record.computed(BUS) == 10 and record.computed(BUS, "close") == 0, "control")
    return cluster, readings
