"""One inverter, which a crew's tag or a `kept` latch holds at 0."""

import time
from typing import cast

from ..cluster import Cluster
from ..equipment import Equipment, equip
from ..story import needs, until

FAULT_LATCH = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
input fault(inverter; on: number) at inverter.
state tripped(inverter; on: 0..1 starts 0) at inverter kept.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 0) if inverter(I, _).
next tripped(I, 1) if fault(I, 1).
limit(I, 100 - 100 * T) if tripped(I, T).
"""


def trip_the_latch(cluster: Cluster, port: int | None = None) -> Equipment:
    """Deploys `FAULT_LATCH`, and gives i1 at `bus/a` a fault that passes."""
    fault = {"on": 0}
    equipment = Equipment(cluster, "bus/a", ["inverter/i1"], lambda: {("inverter/i1", "fault"): dict(fault)}, port=port)
    cluster.deploy(FAULT_LATCH)
    needs(lambda: equipment.computed("inverter/i1") == 100, "control")
    fault["on"] = 1
    needs(lambda: equipment.computed("inverter/i1") == 0, "the latch trip")
    fault["on"] = 0
    time.sleep(2)
    return equipment


def at_least_over_a_tag(poletop: str, program: str) -> str:
    """Tags i1, and gives an `--at-least` with no `--yes`. Gives what went wrong."""
    cluster = Cluster(poletop)
    cluster.init(bus=["id,controller", "b,p1"], inverter=["id,bus", "i1,b"])
    cluster.start(*cluster.controllers, "bus/b")
    equipment = equip(cluster, "bus/b", ["i1"])
    cluster.deploy(program)
    cluster.must("put tag inverter=i1")
    needs(lambda: equipment.computed("inverter/i1") == 0, "the tag")
    cluster.show("override support limit --at-least 4 --reason peak", "operate")
    runs = until(lambda: cast(float, equipment.held("inverter/i1")) > 0, 2)
    return "the tagged i1 runs, and nothing was asked" if runs else ""
