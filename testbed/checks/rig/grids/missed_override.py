"""A gateway that is cut off while an override is saved, and returns to hosts that have it back from its neighbour."""

import sys
from collections.abc import Iterator
from time import sleep

from ..links import heal
from ..story import needs, now
from .network import Network

PROGRAM = """table bus(id; controller) at controller.
input voltage(bus; pu: number) at bus.
output limit(bus; kw: number) at bus take min.
failsafe limit(B, 1) if bus(B, _).
limit(B, 8) if voltage(B, _).
"""
KEEPERS = ["s0", "s1", "s2"]
AREA = {"s3": "b,substation", "p0": "b,pole", "p1": "b,pole"}
HAS_A_LEADER = "--leader" in sys.argv


def returns_without_it(poletop: str, bounds: str, kw: float, hosts_restart: bool = True) -> Iterator[str]:
    """The rules give 8 kW, and the override makes that `kw`."""
    cluster = Network(poletop, dict.fromkeys(KEEPERS, "a,substation") | AREA, "standard")
    away, sound = buses = ["bus/away", "bus/sound"]
    record = cluster.record
    cluster.init(f"--keepers {','.join(KEEPERS)}", bus=["id,controller", "away,p0", "sound,p0"])
    cluster.start(*cluster.controllers, *buses)
    for bus in buses:
        cluster.equip(bus, [bus], {(bus, "voltage"): {"pu": 1.0}}.copy)
    cluster.deploy(PROGRAM)
    for _ in range(8 if HAS_A_LEADER else 1):
        needs(lambda: all(record.computed(it) == 8 for it in buses), "8 kW")
        sleep(2)
        cluster.isolate([away])
        sleep(2.5)
        cluster.must(f"override band limit {bounds} --reason test")
        needs(lambda: record.computed(sound) == kw, "the override")
        restarted = list(AREA) * hosts_restart
        cluster.kill(*restarted, *([] if HAS_A_LEADER else KEEPERS))
        cluster.isolate([away, *KEEPERS])
        cluster.start(*restarted)
        sleep(5)
        began = now()
        heal()
        needs(lambda: record.computed(away), "its return")
        sleep(3)
        if raised := [it["value"] for it in record.of(away) if it["at"] > began and it["value"] == 8]:
            yield f"it was written {raised[0]} kW, and 3 s after its return has {record.state(away)}"
        if HAS_A_LEADER:
            cluster.must("lift band")
