"""A home has two inverters behind one client, which gives each a MirrorUsagePoint of its own, with the inverter's role (0x49).

The standard tells points and meters apart by their mRIDs. The server tells them apart only by unit, phase and direction, so
the one that is posted last is taken for the home's whole power. The roof makes 4 kW and the battery's inverter 0: `power` is 0,
and the stop is confirmed while the roof goes on at 4 kW. Nothing says that two meters were taken for one.
The story is from the schema. VOLTTRON's example.config.yml would do the same by mistake, since it gives its vars the unit of watts.

Right: 4 kW (or no reading, with the reason), and a stop that is not confirmed.
--without: the client posts one meter, with the sum.
"""

import time

from common import INVERTER, LIMITED, POST_S, REVERSE, WATTS, Homes, kind, reading
from rig.story import WITHOUT, main, until


def story(poletop):
    homes = Homes(poletop, LIMITED)
    (client,) = homes.clients
    watts = [4000] if WITHOUT else [4000, 0]
    points = [client.declare(1 + n, INVERTER, {10 + n: kind(WATTS, flowDirection=REVERSE)}) for n in range(len(watts))]
    client.go_on_polling()
    homes.stop_and_see_it_started(client)
    time.sleep(POST_S + 2)
    start = int(time.time()) - POST_S
    for n, point in enumerate(points):
        client.post(point, 10 + n, reading(watts[n], start))
    time.sleep(3)
    print(homes.run("overrides stop --timeout 1s").said)
    if until(homes.stop_is_confirmed, 4, 0.5):
        return f"the stop is confirmed, and `power` is {homes.value('power')} kW, while one of its two inverters posts 4 kW"


main(story)
