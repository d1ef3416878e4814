"""One feeder, whose six controllers each have a host of their own."""

from collections.abc import Sequence

from ..cluster import PORT, Cluster

STREET = """table feeder(id; controller) at controller.
table bus(id; feeder, controller) at controller.
table inverter(id; bus, rated_kw: number) at bus.
input voltage(bus; pu: number) at bus.
output limit(inverter; kw: number) at inverter take min.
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
