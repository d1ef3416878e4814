"""i0's `kept` latch trips, and holds it at 0. Its hosts and the keepers have that. Its gateway is then stolen, so the operator revokes it,
and moves i0 behind the next bus's gateway. The row is not handed on, and the tripped inverter gets full power.

Right: i0 stays at 0, or has its fail-safe, until something resets the latch.
--without: i0 is released, and the gateway is not revoked.
"""

from time import sleep

from common import I0, TwoBuses
from rig.story import WITHOUT, main, needs, now

RULES = """state trip(inverter; x: 0..1 starts 0) at inverter kept.
next trip(I, 1) if inverter(I, B), voltage(B, V), V > 1.1.
limit(I, 10) if inverter(I, _).
limit(I, 0) if trip(I, 1).
"""


def story(poletop):
    cluster = TwoBuses(poletop, RULES)
    cluster.await_limit(10)
    cluster.pu["bus/a"] = 1.2
    cluster.await_limit(0)
    cluster.pu["bus/a"], tripped = 1.0, now()
    sleep(4)
    cluster.kill("bus/a")
    cluster.must("grid put inverter id=i0 bus=b --timeout 60s")
    print(cluster.must(("release inverter/i0" if WITHOUT else "revoke bus/a") + " --timeout 60s"))
    needs(lambda: cluster.record.last(I0)["gateway"] == "bus/b" and cluster.record.computed(I0) is not None, "control again", 60)
    sleep(2)
    return cluster.above(1, tripped)


main(story)
