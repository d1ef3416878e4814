"""A client declares its inverter's point, and restarts before its first post. It then declares the point under new mRIDs, and posts as usual.

`power` is read, and `status` has no complaint. But the server waits for the abandoned point for good before it confirms anything,
and its disk keeps that point through restarts. So a stop that the home obeys and measures is never confirmed, and nothing says why.
Release 0.6.0 confirmed it.

Right: the stop is confirmed, or the operator is told which point is awaited.
--without: the client keeps its mRIDs.
"""

import time

from common import INVERTER, LIMITED, POST_S, REVERSE, WATTS, Homes, kind, reading
from rig.story import WITHOUT, main, needs, until


def story(poletop):
    homes = Homes(poletop, LIMITED)
    (client,) = homes.clients
    for name in (1, 1 if WITHOUT else 2):
        point = client.declare(name, INVERTER, {name + 10: kind(WATTS, flowDirection=REVERSE)})
    client.go_on_polling()
    homes.stop_and_see_it_started(client)
    for _ in range(4):
        time.sleep(POST_S)
        client.post(point, name + 10, reading(0))
    needs(lambda: homes.value("power") == 0, "the power", gap=0.3)
    if not until(homes.stop_is_confirmed, 5, 0.5):
        said = homes.run("status").said + homes.run("overrides stop --timeout 1s").said
        print(said)
        if "declared" not in said:
            return "after four posts of 0 kW, which `power` shows, the stop is not confirmed, and no cause is given"


main(story)
