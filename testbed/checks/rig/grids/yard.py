"""Two controllers, and inverters of 5 kW that each have a bus and a gateway of their own name."""

from collections.abc import Mapping

from ..cluster import Cluster
from ..modbus import free_port
from ..sunspec import SunSpec, older

TABLES = """
table  bus(id; controller)                 at controller.
table  inverter(id; bus, rated_kw: number) at bus.
output limit(inverter; kw: number)         at inverter take min.
failsafe limit(I, 0) if inverter(I, _, _).
"""
CAPPED = f"""{TABLES}
fact cap(inverter; kw: number) at inverter.
limit(I, R) if inverter(I, _, R).
limit(I, K) if cap(I, K).
"""
SCHEDULED = f"""{TABLES}
schedule envelope(inverter; kw: 0..1000) at inverter.
limit(I, K) if envelope(I, K).
"""
POINTS = """
poll_s = 0.5
dnp3 = [{ listen = "127.0.0.1:%d" }]
measurement = [{ name = "cap in force", relation = "cap", key = ["pv1"], column = "kw", dnp3 = 0 }]
"""


class Yard(Cluster):
    """`entries` has each inverter's entry in its gateway.toml, and `settings` go at the top of each."""

    def __init__(self, poletop: str, entries: Mapping[str, str], program: str, **settings: object) -> None:
        super().__init__(poletop, ("s1", "s2"), ())
        self.init(
            bus=["id,controller", *(f"{it},s1" for it in entries)],
            inverter=["id,bus,rated_kw", *(f"{it},{it},5" for it in entries)],
        )
        self.start(*self.controllers)
        for name, entry in entries.items():
            self.configure(f"bus/{name}", listen=f"127.0.0.1:{free_port()}", trust_clock=True, socket=None, **settings)
            self.wire(f"bus/{name}", entry)
            self.start(f"bus/{name}")
        self.deploy(program)

    def row(self, relation: str, name: str) -> list[str]:
        """The other cells of that row of `poletop watch`, or none."""
        lines = self.run(f"watch {relation} {name} --once").stdout.splitlines()
        return next((line.split()[1:] for line in lines if line.split()[:1] == [name]), [])


def outstation(poletop: str, points: str = POINTS) -> tuple[Yard, int]:
    """Gives a yard in which pv1 has a cap of 1 kW, and the outstation's port."""
    yard, port = Yard(poletop, {"pv1": SunSpec(older()).entry("pv1", "pv1")}, CAPPED), free_port()
    yard.must("put cap inverter=pv1 kw=1")
    yard.scada(points % port)
    return yard, port
