"""A home has one inverter, which makes 4 kW. Its client restarts soon after a post, declares its point under new mRIDs, and posts at once.

The server allows for such clients, but takes the old point for the new one only if their readings are over half a `post_s` apart.
Otherwise it takes them for two inverters. So `power` is 8 kW. When the old point has fallen silent there is no new `power` any more, for good,
and no stop can be confirmed. A restart of the server does not cure that. Release 0.6.0 gave 4 kW throughout.

Right: `power` is never more than 4 kW, and follows the client's later posts.
--without: the client keeps its mRIDs.
"""

import time

from common import INVERTER, LIMITED, POST_S, REVERSE, WATTS, Homes, kind, reading
from rig.story import WITHOUT, main, needs, until


def story(poletop):
    homes = Homes(poletop, LIMITED)
    (client,) = homes.clients
    client.go_on_polling()

    def start_client(name):
        point = client.declare(name, INVERTER, {name + 10: kind(WATTS, flowDirection=REVERSE)})
        return lambda watts: client.post(point, name + 10, reading(watts))

    post = start_client(1)
    post(4000)
    needs(lambda: homes.value("power") == 4, "the power", gap=0.3)
    post(4000)
    time.sleep(2)
    post = start_client(1 if WITHOUT else 2)
    post(4000)
    if until(lambda: (homes.value("power") or 0) > 4, 4, 0.3):
        yield f"the one inverter posts 4 kW, and `power` is {homes.value('power')} kW"
    for watts in (3000, 2000, 1000):
        time.sleep(POST_S)
        post(watts)
    if not until(lambda: homes.value("power") == 1, 4, 0.3):
        print(homes.run("status").said)
        yield f"three posts later it makes 1 kW, and `power` is {homes.value('power')} kW"


main(story)
