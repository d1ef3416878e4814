"""A storm takes an area's uplink and its sensors, while gateways and poles run on. Its devices are in fail-safe. A tag and a stop are saved.
Uplink and sensors return together. Nothing asks the leader, so inverters get full power under the stop, and the tagged switch is closed for good.

--without: the gateways are cut off from their hosts too.
"""

import time

from rig.grids.tagged import AREA, BUS, under_control
from rig.links import heal
from rig.story import WITHOUT, main, needs, now


def story(poletop):
    cluster, readings = under_control(poletop)
    record = cluster.record
    readings.clear()
    (cluster.isolate if WITHOUT else cluster.cut)([*AREA, BUS])
    needs(lambda: record.held(BUS) == 0, "the fail-safe")
    cluster.must("put tag bus=b0")
    cluster.must("stop --reason storm")
    time.sleep(3)
    heal()
    healed, readings[BUS, "voltage"] = now(), {"pu": 0.95}
    needs(lambda: record.computed(BUS) == 0, "the tag in force")
    time.sleep(2)
    later = [it for it in record.writes if it["at"] > healed and it["value"] > 0]
    return [f"{it['at'] - healed:.2f} s after the uplink returned, {it['output']} = {it['value']}" for it in later]


main(story)
