"""A tag is saved while an area is dark. All returns but its substation's link to the keepers. Its poles reach both the substation
and the leader, but ask only the first. After 15 s they run by their old plan, and close the tagged switch.

--no-outage: only that link is cut (this passes).  --no-outage --lift: stops are given, and a lift is never obeyed.
--without: the substation is killed in place of the cut.
"""

import sys
import time

from rig.grids.network import Network
from rig.grids.tagged import AREA, PROGRAM
from rig.links import heal
from rig.story import WITHOUT, main, needs, now, time_until


def story(poletop):
    cluster = Network(poletop, {f"s{n}": "a,substation" for n in range(3)} | AREA, "standard")
    bus, record, volts = "bus/b0", cluster.record, {"pu": 1.0}
    cluster.init("--keepers s0,s1,s2", bus=["id,controller", "b0,p0"])
    cluster.start(*cluster.controllers, bus)
    cluster.equip(bus, [bus], lambda: {(bus, "voltage"): volts})
    cluster.deploy(PROGRAM)
    needs(lambda: record.computed(bus) == 10, "control")

    def fault():
        if WITHOUT:
            heal()
            cluster.kill("s3")
        else:
            cluster.cut(["s3"], ["s0", "s1", "s2"])

    if "--no-outage" not in sys.argv:
        cluster.isolate([*AREA, bus])
    else:
        fault()
    time.sleep(5)
    if "--lift" in sys.argv:
        for _ in range(4):
            cluster.show("stop --reason order")
            needs(lambda: record.held(bus) == 0, "the stop")
            cluster.must("lift stop")
            if not time_until(lambda: record.computed(bus) == 10, 25):
                return "b0 is still stopped 25 s after the lift"
        return False
    cluster.show("put tag bus=b0")
    saved = now()
    if "--no-outage" not in sys.argv:
        time.sleep(5)
        fault()
    time.sleep(20)
    volts["pu"] = 0.95
    time.sleep(20)
    print("the limit is", record.state(bus))
    cluster.show("status")
    cluster.show("watch limit --once")
    later = [it for it in record.writes if it["at"] > saved and it["value"] > 0]
    return [f"{it['at'] - saved:.1f} s after its tag was saved, {it['output']} = {it['value']}" for it in later]


main(story)
