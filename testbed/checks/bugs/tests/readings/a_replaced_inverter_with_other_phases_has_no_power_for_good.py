"""A home's single-phase inverter is replaced by a three-phase one. Its client deletes the old usage point, and declares one that posts a total.

The old meter is no twin of the new, so it is neither forgotten nor taken to be renamed, and it is missed for good. The home has no new
`power`, and confirms no stop.

Right, by docs/ieee-2030-5.md: only a declared inverter is waited for.
--without: the old one posts a total too.
"""

import time

from common import AN, INVERTER, LIMITED, POST_S, REVERSE, WATTS, Homes, kind, reading
from rig.story import WITHOUT, main, needs


def story(poletop):
    homes = Homes(poletop, LIMITED)
    (client,) = homes.clients
    old = client.declare(1, INVERTER, {11: kind(WATTS, flowDirection=REVERSE, phase=None if WITHOUT else AN)})
    client.go_on_polling()
    client.post(old, 11, reading(4000))
    needs(lambda: homes.value("power") == 4, "the old inverter's power", gap=0.3)
    client.must("DELETE", old)
    new = client.declare(2, INVERTER, {12: kind(WATTS, flowDirection=REVERSE)})
    homes.stop_and_see_it_started(client)
    for _ in range(4):
        time.sleep(POST_S + 1)
        client.post(new, 12, reading(0))
    time.sleep(2)
    if not homes.stop_is_confirmed() or homes.value("power") != 0:
        return f"after four posts of 0 W by its only inverter, `power` is {homes.value('power')} kW, and the stop is not confirmed"


main(story)
