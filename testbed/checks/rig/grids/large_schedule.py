"""Inverters whose envelopes, of 9 kW, are too large to go with a restore's first request."""

import random
import time

from ..cluster import Cluster
from ..equipment import Equipment
from ..story import needs, stamp, write

COLUMNS = [f"c{n}" for n in range(12)]
PROGRAM = f"""table bus(id; controller) at controller.
table inverter(id; bus) at bus.
schedule envelope(inverter; kw: number, {", ".join(f"{it}: number" for it in COLUMNS)}) at inverter.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
limit(I, Kw) if envelope(I, Kw{", _" * len(COLUMNS)}).
"""
BUSES = 24
HEADER = ",".join(["inverter", "from", "until", "kw", *COLUMNS])


def large_schedule(poletop: str, count: int) -> tuple[Cluster, Equipment, int]:
    """Saves so many hourly rows for each: 5,000 take over 8 MB. Gives the equipment of i1, and when the rows begin."""
    cluster = Cluster(poletop, poles=[f"p{n}" for n in range(8)])
    cluster.areas = {f"p{n}": f"area{n % 4}" for n in range(8)}
    cluster.init(
        bus=["id,controller", *(f"b{n},p{n % 8}" for n in range(BUSES))],
        inverter=["id,bus", *(f"i{n},b{n}" for n in range(BUSES))],
    )
    config = cluster.folder("bus/b1") / "gateway.toml"
    config.write_text("trust_clock = true\n" + config.read_text())
    cluster.start(*cluster.controllers, *(f"bus/b{n}" for n in range(BUSES)))
    equipment = Equipment(cluster, "bus/b1", ["inverter/i1"], dict)
    cluster.deploy(PROGRAM)

    # The wide rows of noise stand in for a large grid's many devices.
    start = int(time.time()) // 3600 * 3600

    def row(n: int, hour: int) -> str:
        noise = ",".join(f"{random.random() * 1e9:.6f}" for _ in COLUMNS)
        return f"i{n},{stamp(start + 3600 * hour)},{stamp(start + 3600 * (hour + 1))},9,{noise}"

    write("rows.csv", HEADER, *(row(n, hour) for n in range(BUSES) for hour in range(count)))
    print(cluster.must("schedule envelope --from rows.csv --timeout 60s").splitlines()[0])
    needs(lambda: equipment.computed("inverter/i1") == 9, "the schedule in force")
    return cluster, equipment, start
