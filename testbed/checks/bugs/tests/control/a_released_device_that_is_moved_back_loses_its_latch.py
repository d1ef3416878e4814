"""An inverter is moved off a gateway that is cut off, and is released. At its new gateway a `kept` latch trips. It is
moved back, and the first gateway is then heard again, without having restarted. That goes on with its old permit, so the
latch is lifted, versions fall, and the next move has two writers.

--without: the first gateway is heard again before the inverter is moved back.
"""

from time import sleep

from rig.equipment import Equipment
from rig.grids.three_buses import ThreeBuses
from rig.links import heal
from rig.story import WITHOUT, main, needs, now

PROGRAM = """fact tag(inverter) at inverter.
state trip(inverter; x: 0..1 starts 0) at inverter kept.
output limit(inverter; kw: number) at inverter.
output close(inverter; on: number) at inverter hold.
failsafe limit(I, 0) if inverter(I, _).
next trip(I, 1) if inverter(I, B), voltage(B, V), V > 1.1.
limit(I, 5 - 5 * X) if trip(I, X).
close(I, 1) if inverter(I, _), not tag(I).
close(I, 0) if tag(I).
"""


def story(poletop):
    pu, device = [1.0] * 3, "inverter/m"
    cluster = ThreeBuses(poletop, PROGRAM, pu)
    record = cluster.record
    cluster.must("grid put inverter id=m bus=b0")
    first = Equipment(cluster, "bus/b0", [device], dict)
    needs(lambda: record.computed(device) == 5 and record.value(device, "close") == 1, "control")
    sleep(2)
    cluster.isolate(["bus/b0"])
    first.is_on = False
    second = Equipment(cluster, "bus/b1", [device], dict)
    sleep(3)
    cluster.must("grid put inverter id=m bus=b1")
    cluster.must(f"release {device}")
    needs(lambda: record.last(device)["gateway"] == "bus/b1" and record.computed(device) == 5, "control at b1")
    pu[1] = 1.2
    cluster.must("put tag inverter=m")
    needs(lambda: record.computed(device) == 0 == record.value(device, "close"), "the trip and the tag")
    pu[1], highest = 1.0, record.last(device)["version"]
    if WITHOUT:
        heal()
    sleep(8)
    cluster.must("grid put inverter id=m bus=b0")
    sleep(3)
    cluster.must("delete tag inverter=m")
    second.is_on = False
    heal()
    since = now()
    first.is_on = True
    sleep(15)
    late = [it for it in record.of(device) if it["at"] > since and it["source"] == "rule"]
    if any(it["value"] for it in late):
        yield f"its latch had tripped, and it was written {[it['value'] for it in late]}"
    if any(it["version"] < highest for it in late):
        yield f"computed values have versions below {highest}"
    cluster.isolate(["bus/b0"])
    third = Equipment(cluster, "bus/b2", [device], dict)
    cluster.must("grid put inverter id=m bus=b2")
    sleep(5)
    if third.writes:
        last = [(it["gateway"], it["source"], it["revision"]) for it in record.of(device)[-3:]]
        yield f"moved once more, b2 writes to it though b0 has not let go: {last}"


main(story)
