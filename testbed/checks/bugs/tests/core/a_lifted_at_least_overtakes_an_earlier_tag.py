"""Batteries charge at 10 kW (`discharge` = -10, `take max`). A crew's override holds one at 0, with `--at-least 0 --at-most 0`.
A tag that also holds it at 0 is saved, and only after "Saved" is the override lifted. So every revision has it at 0.
One other gateway of the feeder, whose reading is `optional`, has been dead for some seconds.

Right: "A lift takes effect at a gateway only after everything that was saved before it" (docs/overrides.md).
Wrong: only a lifted *upper* bound waits for the output to move to the tag's plan. The lower one ends at once, and the tagged
battery is written -10 kW from the plan before the tag, with the source `rule`.

--without: the operator waits 6 s between the two commands.
"""

import time

from common import ReadsBack, told
from rig.grids.network import Network
from rig.story import WITHOUT, main, needs, now

PROGRAM = """table feeder(id; controller) at controller.
table bus(id; feeder, controller) at controller.
table battery(id; bus) at bus.
fact tag(battery) at battery.
input voltage(bus; pu: number) at bus optional.
output discharge(battery; kw: -10..10) at battery take max stop 0.
failsafe discharge(S, 0) if battery(S, _).
peak(F, max V) if voltage(B, V), bus(B, F, _), battery(S, B), not tag(S).
discharge(S, -10) if battery(S, B), bus(B, F, _), peak(F, V), V > 1.03.
discharge(S, 0) if tag(S).
"""
COUNT = 6


def story(poletop):
    cluster = Network(poletop, {f"s{n}": "a,substation" for n in range(3)} | {f"p{n}": "a,pole" for n in range(3)}, "standard")
    record, buses = cluster.record, [f"bus/b{n}" for n in range(COUNT)]
    cluster.init(
        feeder=["id,controller", "f,p0"],
        bus=["id,feeder,controller", *(f"b{n},f,p{n % 3}" for n in range(COUNT))],
        battery=["id,bus", *(f"s{n},b{n}" for n in range(COUNT))],
    )
    cluster.start(*cluster.controllers, *buses)
    for n, bus in enumerate(buses):
        ReadsBack(cluster, bus, [bus, f"battery/s{n}"], lambda bus=bus: {(bus, "voltage"): {"pu": 1.04}})
    cluster.deploy(PROGRAM)
    needs(lambda: all(record.state(f"battery/s{n}", "discharge") == (-10, "rule") for n in range(COUNT)), "control")
    cluster.kill(buses[-1])
    time.sleep(5)
    for n in range(COUNT - 2):
        device = f"battery/s{n}"
        cluster.must(f"override crew{n} discharge --at-least 0 --at-most 0 --on {device} --reason 'a crew is at work'")
        needs(lambda device=device: record.held(device, "discharge") == 0, "the override")
        time.sleep(2)
        held = now()
        said = cluster.must(f"put tag battery=s{n} --no-wait").strip()
        time.sleep(6 * WITHOUT)
        cluster.must(f"lift crew{n}")
        time.sleep(5)
        writes = told(record, device, "discharge", held)
        print(f"{said}. Then the lift. {device} was written (s, kW, source, revision): {writes}")
        if wrong := [it for it in writes if it[1] != 0]:
            yield f"{device} was tagged before its override was lifted, and was written {wrong[0][1]} kW under revision {wrong[0][3]}"


main(story)
