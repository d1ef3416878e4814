"""Inverters that get 100 kW unless a fact caps them, for the stories of backups and upgrades."""

import time
from concurrent.futures import ThreadPoolExecutor

from ..cluster import Cluster
from ..story import stamp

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


def save_many(cluster: Cluster, count: int) -> None:
    with ThreadPoolExecutor(6) as pool:
        list(pool.map(lambda n: cluster.must(f"put cap inverter=i2 kw={n}"), range(count)))


def trust_clocks(cluster: Cluster, *gateways: str) -> None:
    for gateway in gateways:
        cluster.configure(gateway, trust_clock=True)


def span(first_hour: int, last_hour: int, began: float = _BEGAN) -> str:
    """The cells `from` and `until` of a schedule's row."""
    return ",".join(stamp(began + 3600 * it) for it in (first_hour, last_hour))
