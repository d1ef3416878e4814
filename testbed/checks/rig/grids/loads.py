"""Four buses whose meters each report an `optional` load of 10 kW, which no setpoint needs."""

from ..cluster import Cluster
from ..equipment import Client, Readings

RULES = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
input voltage(bus; pu: number) at bus.
input load(bus; kw: number) at bus optional.
output limit(inverter; kw: number) at inverter.
failsafe limit(I, 1) if inverter(I, _).
limit(I, 5) if inverter(I, B), voltage(B, _).
total(sum Kw) if load(_, Kw).
"""


def loads(poletop: str, inverters: int) -> Cluster:
    """So many of the buses have an inverter."""
    cluster = Cluster(poletop, poles=["p1", "p2", "p3"])
    cluster.init(
        bus=["id,controller", "b0,p1", "b1,p1", "b2,p2", "b3,p3"],
        inverter=["id,bus", *(f"i{n},b{n}" for n in range(inverters))],
    )
    cluster.start(*cluster.controllers, *(f"bus/b{n}" for n in range(4)))
    for n in range(4):
        bus = f"bus/b{n}"
        readings: Readings = {(bus, "voltage"): {"pu": 1}, (bus, "load"): {"kw": 10}}
        Client(cluster, bus, readings, [f"inverter/i{n}"] * (n < inverters))
    print(cluster.deploy(RULES))
    return cluster
