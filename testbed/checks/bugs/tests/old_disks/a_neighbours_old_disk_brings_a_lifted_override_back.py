"""An `--at-least 8` on two buses is given and lifted. Later the area's controllers restart in turn, and one gateway's
board is replaced. Both serve the rules' 2 kW. Then the other starts with a disk from before the lift. The hosts have
forgotten the lift, and hand the override on. So both gateways write 8 kW in an over-voltage, until the leader has
answered. With --no-leader they keep it.

--without: that gateway keeps its own disk.
"""

import shutil
import sys
import time

from rig.grids.network import Network
from rig.story import WITHOUT, main, needs, now

PROGRAM = """table bus(id; controller) at controller.
input voltage(bus; pu: number) at bus.
output limit(bus; kw: number) at bus take min.
failsafe limit(B, 1) if bus(B, _).
limit(B, 2) if voltage(B, V), V > 1.05.
"""
KEEPERS = ["s0", "s1", "s2"]


def story(poletop):
    area = {"s3": "b,substation", "p0": "b,pole", "p1": "b,pole"}
    cluster = Network(poletop, dict.fromkeys(KEEPERS, "a,substation") | area, "standard")
    old, sound = buses = ["bus/old", "bus/sound"]
    record, data = cluster.record, cluster.folder(old) / "data"

    def all_have(kw):
        needs(lambda: all(record.computed(it) == kw for it in buses), f"{kw} kW")
        time.sleep(2)

    cluster.init(f"--keepers {','.join(KEEPERS)}", bus=["id,controller", "old,p0", "sound,p0"])
    cluster.start(*cluster.controllers, *buses)
    for bus in buses:
        cluster.equip(bus, [bus], lambda bus=bus: {(bus, "voltage"): {"pu": 1.1}})
    cluster.deploy(PROGRAM)
    all_have(2)
    cluster.must("override trial limit --at-least 8 --reason test")
    all_have(8)
    shutil.copytree(data, "copy", ignore=shutil.ignore_patterns("*.sock", "*.draft"))
    cluster.must("lift trial")
    all_have(2)
    for node in [*area, sound]:
        cluster.stop(node)
        cluster.wipe(*[node] * (node == sound))
        cluster.start(node)
        time.sleep(1)
    all_have(2)
    if "--no-leader" in sys.argv:
        cluster.kill(*KEEPERS)
    cluster.stop(old)
    if not WITHOUT:
        cluster.wipe(old)
        shutil.copytree("copy", data)
    began = now()
    cluster.start(old)
    time.sleep(10)
    for bus in buses:
        if raised := [it for it in record.of(bus) if it["at"] > began and it["source"] == "rule" and it["value"] > 2]:
            yield f"{bus} was written {raised[0]['value']} kW, and 10 s after the start has {record.state(bus)}"


main(story)
