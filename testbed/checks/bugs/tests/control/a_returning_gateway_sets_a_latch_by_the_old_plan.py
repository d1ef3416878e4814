"""Twelve gateways stop hearing, and fail safe. Tags are then saved for their devices. When they hear again, the hosts warn
them that their plan is old, but that holds back only `hold` commands and values that rise. So the old plan sets each
tagged device's `kept` latch, by which it then runs for good under the new plan too. It also takes a tagged battery
from 0 to -10 kW for a moment.

--without: the gateways cannot send either, and return when the hosts have forgotten the old plan.
"""

import time

from rig.grids.tagged import Switches
from rig.links import heal
from rig.story import WITHOUT, main, needs, now, write

PROGRAM = """table bus(id; controller) at controller.
fact tag(bus) at bus.
input voltage(bus; pu: number) at bus.
state started(bus; on: 0..1 starts 0) at bus kept.
output generator(bus; kw: number) at bus.
output battery(bus; kw: number) at bus.
failsafe generator(B, 0) if bus(B, _).
failsafe battery(B, 0) if bus(B, _).
next started(B, 1) if voltage(B, V), V < 0.97, not tag(B).
generator(B, 10 * On) if started(B, On).
battery(B, -10) if voltage(B, _), not tag(B).
battery(B, 0) if tag(B).
"""
COUNT = 12


def story(poletop):
    cluster = Switches(poletop, COUNT, PROGRAM)
    buses, record = cluster.buses, cluster.record
    needs(lambda: all(record.computed(it, "generator") == 0 for it in buses), "control")
    time.sleep(2)
    cluster.cut(cluster.controllers, buses, both_ways=WITHOUT)
    time.sleep(3)
    write("tags.csv", "bus", *(f"b{n}" for n in range(COUNT)))
    cluster.must("put tag --from tags.csv")
    saved, cluster.pu = now(), 0.95
    time.sleep(15 if WITHOUT else 5.4)
    heal()
    needs(lambda: all(record.computed(it, "battery") == 0 for it in buses), "the tags in force")
    time.sleep(3)
    return [f"{it} is tagged, and its generator runs" for it in buses if record.held(it, "generator")] + [
        f"{it['at'] - saved:.1f} s after its tag was saved, the battery of {it['device']} got {it['value']} kW"
        for it in record.writes
        if it["at"] > saved and it["value"] < 0
    ]


main(story)
