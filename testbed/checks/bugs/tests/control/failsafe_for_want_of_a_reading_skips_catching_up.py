"""A storm takes an area's uplink and its sensors, while gateways and poles run on. Its devices are in fail-safe. A tag and a stop are saved.
Uplink and sensors return together. Nothing asks the leader, so inverters get full power under the stop, and the tagged switch is closed for good.

--without: the gateways are cut off from their hosts too.
"""

import time

from rig.grids.network import Network
from rig.links import heal
from rig.story import WITHOUT, main, needs, now

PROGRAM = """table bus(id; controller) at controller.
fact tag(bus) at bus.
input voltage(bus; pu: number) at bus.
output limit(bus; kw: number) at bus take min.
output close(bus; on: 0..1) at bus hold.
failsafe limit(B, 0) if bus(B, _).
limit(B, 10) if voltage(B, V), V < 1.05.
limit(B, 0) if tag(B).
close(B, 0) if voltage(B, V), V > 0.99, not tag(B).
close(B, 1) if voltage(B, V), V < 0.97, not tag(B).
"""
AREA = {"s3": "b,substation", "p0": "b,pole", "p1": "b,pole"}


def story(poletop):
    cluster = Network(poletop, {f"s{n}": "a,substation" for n in range(3)} | AREA, "standard")
    bus, record, readings = "bus/b0", cluster.record, {("bus/b0", "voltage"): {"pu": 1.0}}
    cluster.init("--keepers s0,s1,s2", bus=["id,controller", "b0,p0"])
    cluster.start(*cluster.controllers, bus)
    cluster.equip(bus, [bus], readings.copy)
    cluster.deploy(PROGRAM)
    needs(lambda: record.computed(bus) == 10 and record.computed(bus, "close") == 0, "control")
    readings.clear()
    (cluster.isolate if WITHOUT else cluster.cut)([*AREA, bus])
    needs(lambda: record.held(bus) == 0, "the fail-safe")
    cluster.must("put tag bus=b0")
    cluster.must("stop --reason storm")
    time.sleep(3)
    heal()
    healed, readings[bus, "voltage"] = now(), {"pu": 0.95}
    needs(lambda: record.computed(bus) == 0, "the tag in force")
    time.sleep(2)
    later = [it for it in record.writes if it["at"] > healed and it["value"] > 0]
    return [f"{it['at'] - healed:.2f} s after the uplink returned, {it['output']} = {it['value']}" for it in later]


main(story)
