"""Under a lease of a minute, a gateway whose only reading is `optional` is revoked. Within a few seconds the other
gateways of its scope fail safe, though their leases had most of a minute left, and they stay so for over half a minute.

With --without the gateway is killed, and not revoked.
"""

from time import sleep

from rig.cluster import Cluster
from rig.equipment import Bus
from rig.story import WITHOUT, longest_failsafe, main, needs, size, until

PROGRAM = """lease 60 s.
table  bus(id; controller)      at controller.
input  voltage(bus; pu: number) at bus optional fresh 11 min.
output limit(bus; kw: number)   at bus take min.
failsafe limit(B, 1) if bus(B, _).
top(max V) if voltage(_, V).
limit(B, 5) if bus(B, _), top(V), V < 1.1.
"""
HEALTHY, STOLEN = "bus/b0", "bus/b1"


def story(poletop):
    cluster = Cluster(poletop, poles=[])
    cluster.init(bus=["id,controller", *(f"b{n},{cluster.keepers[0]}" for n in range(2))])
    cluster.start(*cluster.controllers, HEALTHY, STOLEN)
    healthy, _ = (Bus(cluster, it, []) for it in [HEALTHY, STOLEN])
    cluster.deploy(PROGRAM)
    needs(lambda: all(cluster.record.computed(it) == 5 for it in [HEALTHY, STOLEN]), "control")
    sleep(5)
    healthy.clear()
    if WITHOUT:
        cluster.kill(STOLEN)
    else:
        cluster.must(f"revoke {STOLEN}")
    if until(lambda: cluster.record.computed(HEALTHY) is None, 10):
        until(lambda: cluster.record.computed(HEALTHY), 90)
        seconds = longest_failsafe(healthy.writes)
        size(seconds)
        yield f"the healthy gateway was in fail-safe for {seconds:.0f} s"


main(story)
