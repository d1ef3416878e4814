"""One feeder, whose six controllers each have a host of their own."""

from collections.abc import Sequence

from ..cluster import PORT, Cluster
from ..equipment import Client
from ..modbus import Device, mapped
from ..story import needs
from ..sunspec import Inverter

STREET = """table feeder(id; controller) at controller.
table bus(id; feeder, controller) at controller.
table inverter(id; bus, rated_kw: number) at bus.
input voltage(bus; pu: number) at bus.
output limit(inverter; kw: number) at inverter take min.
"""
WITH_CAPS = f"""{STREET}fact cap(inverter; kw: number) at inverter.
failsafe limit(I, 0) if inverter(I, _, _).
limit(I, R) if inverter(I, B, R), voltage(B, _).
limit(I, Kw) if cap(I, Kw), inverter(I, B, _), voltage(B, _).
"""
WITH_TAGS = f"""{STREET}fact tag(inverter) at inverter.
failsafe limit(I, 2) if inverter(I, _, _).
limit(I, R) if inverter(I, B, R), voltage(B, _).
limit(I, 0) if tag(I).
"""


def rated(failsafe_kw: int) -> str:
    return f"""{STREET}failsafe limit(I, {failsafe_kw}) if inverter(I, _, _).
limit(I, R) if inverter(I, B, R), voltage(B, _).
"""


class Street(Cluster):
    def __init__(self, poletop: str, **tables: Sequence[str]) -> None:
        super().__init__(poletop, poles=("p1", "p2", "p3"))
        self.hosts = {name: f"127.0.1.{n}" for n, name in enumerate(self.controllers, 1)}
        self.addresses = {name: f"{host}:{PORT}" for name, host in self.hosts.items()}
        self.lay_out(tables)


def street(poletop: str, count: int) -> Street:
    """Buses b1, b2, ... with an inverter of 5 kW on each."""
    numbers = range(1, count + 1)
    return Street(
        poletop,
        feeder=["id,controller", "f1,s1"],
        bus=["id,feeder,controller", *(f"b{n},f1,p{n % 3 + 1}" for n in numbers)],
        inverter=["id,bus,rated_kw", *(f"i{n},b{n},5" for n in numbers)],
    )


def shared_bus(poletop: str) -> Street:
    """Inverters i1 and i2, of 5 kW, are both on b1."""
    return Street(
        poletop,
        feeder=["id,controller", "f1,s1"],
        bus=["id,feeder,controller", "b1,f1,p1"],
        inverter=["id,bus,rated_kw", "i1,b1,5", "i2,b1,5"],
    )


def one_inverter(poletop: str, program: str, kind: int) -> tuple[Street, Inverter]:
    """A SunSpec inverter of that kind, to which the program has given 5 kW."""
    cluster, inverter = street(poletop, 1), Inverter(kind)
    cluster.wire("bus/b1", inverter.entry("i1", "b1"))
    cluster.start(*cluster.controllers, "bus/b1")
    cluster.deploy(program)
    needs(lambda: cluster.rows("limit") == {"i1": [5, "rule"]}, "control", gap=0.3)
    return cluster, inverter


def one_register(poletop: str, program: str) -> tuple[Street, Device]:
    """An inverter whose register 0 is its limit in watts, at a bus that reads 1 pu."""
    cluster, device = street(poletop, 1), Device()
    cluster.wire("bus/b1", mapped("i1", device.place, "[output.limit]\naddress = 0\nscale = 0.001"))
    Client(cluster, "bus/b1", {("bus/b1", "voltage"): {"pu": 1}})
    cluster.start(*cluster.controllers, "bus/b1")
    cluster.deploy(program)
    return cluster, device
