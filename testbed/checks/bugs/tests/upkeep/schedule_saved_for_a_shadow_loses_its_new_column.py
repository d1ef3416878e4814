"""A shadow adds a column to a schedule. As docs/schedules.md says, its rows are saved first, and then it is promoted.
The save drops the new column in silence, and the promotion asks nothing. When the rows begin they are unfit, so the
inverter runs with no envelope.

`--without` saves the same file after the promotion.
"""

import time

from rig.equipment import equip
from rig.grids.capped import ENVELOPED, span, trust_clocks, two_buses
from rig.story import WITHOUT, Void, main, needs, until, write


def story(poletop):
    cluster = two_buses(poletop)
    trust_clocks(cluster, "bus/a", "bus/b")
    cluster.start(*cluster.controllers, "bus/a", "bus/b")
    a, b = equip(cluster, "bus/a", ["i1", "i2"]), equip(cluster, "bus/b", ["i3"])
    cluster.deploy(ENVELOPED)
    needs(lambda: a.computed("inverter/i1") == 100 == b.computed("inverter/i3"), "control")
    write(
        "next.rules",
        ENVELOPED.replace("0..1000)", "0..1000, share: 0..1)").replace(
            "Kw) if envelope(I, Kw)", "Kw * S) if envelope(I, Kw, S)"
        ),
    )
    cluster.must("deploy --shadow next.rules")
    begins = time.time() + 12
    write("soon.csv", "inverter,from,until,kw,share", f"i1,{span(0, 5, begins)},4,0.5")
    for line in ["schedule envelope --from soon.csv", "promote next.rules"][:: -1 if WITHOUT else 1]:
        done = cluster.run(line)
        print(done.said)
        if done.returncode:
            if WITHOUT:
                raise Void(f"`{line}` failed")
            return
    time.sleep(max(0, begins - time.time()))
    if not until(lambda: a.computed("inverter/i1") == 2, 8):
        print(cluster.must("schedule"), cluster.must("schedule envelope --of i1"), sep="")
        yield f"the file gives 2 kW, every command exited with 0, and the inverter has {a.computed('inverter/i1')}"


main(story)
