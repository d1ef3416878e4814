"""A pole loses power, and six gateways lose their links with it, and fail safe. A crew's tags are then saved for their
devices. The links return 5.2 s after "Saved". Every host that runs has had the tags for seconds, yet still answers
the gateways under the plan from before them. So each tagged inverter goes from its fail-safe of 0 to full power, and
each tagged `hold` switch is closed, and stays so.

--without: the links return 15 s after the save, when the hosts have forgotten the old plan.
"""

import time

from rig.grids.tagged import Switches
from rig.links import heal
from rig.story import WITHOUT, main, needs, now, write

COUNT = 12


def story(poletop):
    cluster = Switches(poletop, COUNT)
    buses = cluster.buses
    write("tags.csv", "bus", *(f"b{n}" for n in range(COUNT)))

    def all_have(output, held):
        return all(cluster.record.state(bus, output) == held for bus in buses)

    away = buses[: COUNT // 2]
    for _ in range(3):
        needs(lambda: all_have("limit", (10, "rule")) and all_have("close", (0, "rule")), "control")
        time.sleep(2)
        cluster.kill("p0")
        cluster.cut(away)
        time.sleep(3)
        said = cluster.must("put tag --from tags.csv").strip()
        saved = now()
        time.sleep(4.7)
        cluster.pu = 0.95
        time.sleep(10.3 if WITHOUT else 0.5)
        cluster.start("p0")
        heal()
        needs(lambda: all_have("limit", (0, "rule")), "the tags in force")
        time.sleep(2)
        raised = [
            (bus, round(it["at"] - saved, 1), it["revision"], it["host"])
            for bus in away
            for it in cluster.record.of(bus, "limit")
            if it["at"] > saved and it["value"] > 0
        ]
        closed = [bus for bus in away if cluster.record.state(bus, "close")[0] == 1]
        print(
            f"{said}\n  raised to 10 kW (device, s after the save, revision, host): {raised}\n  tagged switches that were closed, and still are: {closed}"
        )
        if raised or closed:
            return True
        cluster.pu = 1.0
        for n in range(COUNT):
            cluster.must(f"delete tag bus=b{n}")
    return False


main(story)
