"""A home has a three-phase inverter, which posts its total, and a single-phase one, which posts its phase. Each has a usage point.

The second posts 4 kW, and then falls silent, as when the client loses its link to it. A stop is given, which it cannot have had.
The two are no twins, and a total waits for no phase, so the first one's 0 W confirms the stop.

Right, by docs/ieee-2030-5.md: inverters do not add up while a declared one is missing, and only the whole device confirms a stop.
--without: both post a total.
"""

import time

from common import AN, INVERTER, LIMITED, POST_S, REVERSE, WATTS, Homes, kind, reading
from rig.story import WITHOUT, main, needs, until


def story(poletop):
    homes = Homes(poletop, LIMITED)
    (client,) = homes.clients
    first = client.declare(1, INVERTER, {11: kind(WATTS, flowDirection=REVERSE)})
    second = client.declare(2, INVERTER, {12: kind(WATTS, flowDirection=REVERSE, phase=None if WITHOUT else AN)})
    client.go_on_polling()
    client.post(first, 11, reading(1000))
    client.post(second, 12, reading(4000))
    needs(lambda: homes.value("power") == 5, "their sum", gap=0.3)
    homes.stop_and_see_it_started(client)
    for _ in range(2):
        time.sleep(POST_S + 1)
        client.post(first, 11, reading(0))
    if until(homes.stop_is_confirmed, 5, 0.5):
        return f"the stop is confirmed, and `power` is {homes.value('power')} kW, though one inverter has been silent since it made 4 kW"


main(story)
