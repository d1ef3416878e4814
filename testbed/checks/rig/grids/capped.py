"""Inverters that get 100 kW unless a fact caps them, for the stories of backups and upgrades."""

import time
from concurrent.futures import ThreadPoolExecutor

from ..cluster import Cluster
from ..equipment import Equipment, equip
from ..story import needs, stamp

_BEGAN = time.time()


def capped(failsafe_kw: int) -> str:
    return f"""table bus(id; controller) at controller.
table inverter(id; bus) at bus.
fact cap(inverter; kw: number) at inverter.
input power(inverter; kw: number) at inverter.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, {failsafe_kw}) if inverter(I, _).
limit(I, 100) if power(I, _).
limit(I, Kw) if cap(I, Kw).
"""


ENVELOPED = f"""{capped(failsafe_kw=0)}\
schedule envelope(inverter; kw: 0..1000) at inverter optional.
limit(I, Kw) if envelope(I, Kw).
"""
LATCHED = f"""{capped(failsafe_kw=0)}\
state trip(inverter; x: 0..1 starts 0) at inverter kept.
next trip(I, 1) if power(I, P), P > 50.
limit(I, 1) if trip(I, X), X > 0.5.
"""


def save_many(cluster: Cluster, count: int) -> None:
    """A busy machine can make one of so many miss the usual timeout."""
    with ThreadPoolExecutor(6) as pool:
        list(pool.map(lambda n: cluster.must(f"put cap inverter=i2 kw={n} --no-wait --timeout 60s"), range(count)))


def trust_clocks(cluster: Cluster, *gateways: str) -> None:
    for gateway in gateways:
        cluster.configure(gateway, trust_clock=True)


def span(first_hour: int, last_hour: int, began: float = _BEGAN) -> str:
    """The cells `from` and `until` of a schedule's row."""
    return ",".join(stamp(began + 3600 * it) for it in (first_hour, last_hour))


def one_bus(poletop: str, program: str, *inverters: str, trust_clock: bool = False) -> tuple[Cluster, Equipment]:
    """Runs the program with these inverters at `bus/a`."""
    cluster = Cluster(poletop)
    cluster.init(bus=["id,controller", "a,p1"], inverter=["id,bus", *(f"{it},a" for it in inverters)])
    if trust_clock:
        trust_clocks(cluster, "bus/a")
    cluster.start(*cluster.controllers, "bus/a")
    equipment = equip(cluster, "bus/a", list(inverters))
    cluster.deploy(program)
    return cluster, equipment


def two_buses(poletop: str) -> Cluster:
    """Lays out i1 and i2 at `bus/a`, and i3 at `bus/b`. It starts nothing."""
    cluster = Cluster(poletop)
    cluster.init(bus=["id,controller", "a,p1", "b,p2"], inverter=["id,bus", "i1,a", "i2,a", "i3,b"])
    return cluster


def first_of_two_buses(poletop: str, program: str) -> tuple[Cluster, Equipment]:
    """Runs the program on `two_buses`, with no gateway at `bus/b`."""
    cluster = two_buses(poletop)
    cluster.start(*cluster.controllers, "bus/a")
    equipment = equip(cluster, "bus/a", ["i1", "i2"])
    cluster.deploy(program)
    return cluster, equipment


def change_build(cluster: Cluster, build: str, a: Equipment) -> None:
    """Restarts all of `two_buses` on that build. `a` is the equipment at `bus/a`."""
    cluster.stop("bus/a", "bus/b")
    cluster.stop(*cluster.controllers)
    cluster.poletop = build
    cluster.start(*cluster.controllers)
    cluster.await_leader()
    cluster.start("bus/a", "bus/b")
    needs(lambda: a.computed("inverter/i2") == 100, "control under that build")
