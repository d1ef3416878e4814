"""While a gateway and its poles are cut off from their substation, i0's `kept` latch trips, and holds it at 0. The gateway then dies for
good. The operator moves i0 behind another gateway, and runs `poletop release inverter/i0`. That is not refused, since the substation
controller answers. The poles return with the trip, but the keepers have handed on their older row, and the inverter gets full power.

Right, by docs/gateway.md: the release is refused while those hosts are out of reach, and i0 stays at 0.
--without: the poles return before the release.
"""

from time import sleep

from common import I0, TwoBuses
from rig.links import heal
from rig.story import WITHOUT, main, needs, now

RULES = """state trip(inverter; x: 0..1 starts 0) at inverter kept.
next trip(I, 1) if inverter(I, B), voltage(B, V), V > 1.1.
limit(I, 10) if inverter(I, _).
limit(I, 0) if trip(I, 1).
"""


def story(poletop):
    cluster = TwoBuses(poletop, RULES)
    cluster.await_limit(10)
    sleep(3)
    cluster.cut(["p0", "p1", "bus/a", "bus/b"])
    cluster.pu["bus/a"] = 1.2
    cluster.await_limit(0)
    cluster.pu["bus/a"], tripped = 1.0, now()
    sleep(3)
    cluster.kill("bus/a")
    if WITHOUT:
        heal()
        sleep(8)
    cluster.must("grid put inverter id=i0 bus=b --timeout 60s")
    if cluster.show("release inverter/i0 --timeout 60s").returncode:
        heal()
        needs(lambda: cluster.show("release inverter/i0").returncode == 0, "the release", gap=1)
    heal()
    needs(lambda: cluster.record.last(I0)["gateway"] == "bus/b" and cluster.record.computed(I0) is not None, "control again", 60)
    sleep(2)
    return cluster.above(1, tripped)


main(story)
