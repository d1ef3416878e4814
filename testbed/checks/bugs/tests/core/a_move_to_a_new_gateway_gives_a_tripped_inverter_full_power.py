"""`limit(I, 0) if hot(I) for 15 s` has ended, and holds i0 at 0. The over-voltage goes on without a break. The inverter
is then moved, by the steps of docs/gateway.md, behind a gateway that has just been installed. No node fails.

Right: after a move a timer is missing and not false (docs/language.md, "Timers and faults"), so i0 has at most its
fail-safe of 1 kW until the timer has counted again.
Wrong: the new gateway's first permit says `is_first`, which it takes for "no gateway has ever written to these devices".
It trusts the timer's 0, and writes full power, with the source `rule`, for the timer's whole time.

--without: the inverter is moved to a gateway that has long been in service.
"""

import itertools
import time

from common import told
from rig.cluster import Cluster
from rig.equipment import Equipment
from rig.story import WITHOUT, main, needs, now

PROGRAM = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
input voltage(bus; pu: number) at bus.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
hot(I) if inverter(I, B), voltage(B, V), V > 1.1.
limit(I, 10) if inverter(I, _).
limit(I, 0) if hot(I) for 15 s.
"""
I0 = "inverter/i0"


def story(poletop):
    cluster = Cluster(poletop)
    record, buses = cluster.record, ["id,controller", "a,p1", "b,p1"]
    cluster.init(bus=buses, inverter=["id,bus,gateway", "i0,a,", "i1,b,"])
    cluster.start(*cluster.controllers, "bus/a", "bus/b")
    Equipment(cluster, "bus/a", ["bus/a", I0], lambda: {("bus/a", "voltage"): {"pu": 1.15}})
    Equipment(cluster, "bus/b", ["bus/b", "inverter/i1", I0], lambda: {("bus/b", "voltage"): {"pu": 1.0}})
    cluster.deploy(PROGRAM)
    needs(lambda: record.state(I0) == (0, "rule"), "the timer's cut")
    time.sleep(2)

    gateway = "bus/b" if WITHOUT else "roof/7"
    cluster.init(bus=buses, inverter=["id,bus,gateway", f"i0,a,{gateway}", "i1,b,"])
    if not WITHOUT:
        cluster.start(gateway)
        Equipment(cluster, gateway, [I0], dict)
        time.sleep(3)
    moved = now()
    cluster.must("deploy --grid cluster/grid --yes")
    needs(lambda: record.last(I0).get("gateway") == gateway and record.state(I0) == (0, "rule"), "the cut again")
    writes = told(record, I0, "limit", moved)
    print("i0 was written (s after the move, kW, source, revision):", writes)
    for (at, kw, source, _), (until, *_) in itertools.pairwise(writes):
        if kw > 1:
            return f"at an unbroken 1.15 pu, the inverter that its timer had cut was given {kw} kW by {source} for {until - at:.1f} s"
    return None


main(story)
