"""A gateway can send and cannot receive, and reads 1.08 pu. A deploy then changes the threshold that each gateway compares its
voltage with. Its whole feeder failed safe until it heard again, and no alarm named it, since its readings are `optional`.

--without: nothing is deployed, and nothing may be said to be behind.
"""

import time

from rig.grids.high_bus import CUT, HighBus
from rig.links import heal
from rig.story import WITHOUT, main, needs, time_until, until


def story(poletop):
    cluster = HighBus(poletop)
    *others, deaf = cluster.buses
    cluster.deploy_the_cut()
    cluster.await_the_cut()
    cluster.historian()
    cluster.cut(list(cluster.controllers), [deaf], both_ways=False)
    time.sleep(4)

    def held():
        return {cluster.record.state(bus, "limit") for bus in others}

    def is_named():
        return f"Gateway {deaf} is heard but has not taken" in cluster.run("alarms").said

    needs(lambda: held() == {(2, "rule")}, "the cut, on the deaf gateway's word", 5)
    if WITHOUT:
        return until(is_named, 8, 0.5)
    cluster.deploy(CUT.replace("1.05", "1.06").replace("limit(B, 2)", "limit(B, 3)"), "")
    took = time_until(is_named, 10, 0.2)
    print(f"the alarm came {took} s after the deploy")
    if took is None:
        return "no alarm names the gateway"
    status = cluster.show("status").said
    if not any(line.startswith("BEHIND") and deaf in line for line in status.splitlines()):
        return "`status` does not name the gateway"
    if until(lambda: held() != {(3, "rule")}, 5):
        return f"the others have {held()}"
    heal()
    if not until(lambda: deaf not in cluster.run("status").said, 15, 0.5):
        return "the gateway hears again, and is still said to be behind"


main(story)
