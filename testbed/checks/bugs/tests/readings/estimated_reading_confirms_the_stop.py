"""An aggregator that has lost its inverter fills the gap, and says so: `qualityFlags` 0x04, "estimated using reference day".

The schema's ReadingBase has that bit, 0x08 for an interpolation and 0x40 for a forecast. The server heeds only 0x10, "questionable".
So a value that nobody measured makes a device *seen*, and confirms the stop.

Right: such a value confirms nothing, and the stop stays acknowledged.
--without: the flag is 0x10.
"""

import time

from common import INVERTER, LIMITED, POST_S, REVERSE, WATTS, Homes, kind, reading
from rig.story import WITHOUT, main, until

FLAGS = {"0004": "estimated from another day", "0008": "interpolated", "0040": "a forecast"}


def story(poletop):
    homes = Homes(poletop, LIMITED, len(FLAGS))
    points = [it.declare(1, INVERTER, {10 + n: kind(WATTS, flowDirection=REVERSE)}) for n, it in enumerate(homes.clients)]
    for client in homes.clients:
        client.go_on_polling()
    homes.stop_and_see_it_started(homes.clients[0])
    time.sleep(POST_S + 4)
    for n, flags in enumerate(FLAGS):
        homes.clients[n].post(points[n], 10 + n, reading(0, quality="0010" if WITHOUT else flags))
    is_confirmed = until(homes.stop_is_confirmed, 6, 0.5)
    print(homes.run("overrides stop --timeout 1s").said)
    if is_confirmed:
        return f"the stop is confirmed at three homes whose values say that they are {', '.join(FLAGS.values())}"


main(story)
