"""A meter dropped off yesterday, and the broker has retained its will ever since. It is back, and its readings are not retained.

When the driver restarts, it is handed that day-old `"quality": "bad"`, dates it at its own start, and so withdraws a reading that is seconds old.
Every meter that has ever dropped off fails safe until it next reports. (Others have met stale "offline" messages:
https://github.com/stevenjoezhang/hass-iotbull/pull/30.) The manual lets a retained message withdraw a reading, but also says that a message is as
old as its timestamp, that one no newer than the last is ignored, and that gateways keep their readings while the driver restarts.

Right: the reading stays, since it is newer than the withdrawal.
--without: yesterday's message was not retained.
"""

import time

from common import Meters, Publisher
from rig.story import WITHOUT, main, needs, until

KEYS = 'topic = "meters/{id}/+"\ntime = "ts"\nvalid.quality = "good"\ncolumns.pu = { field = "volts", per = "nominal_v" }'


def story(poletop):
    meters, meter = Meters(poletop, KEYS), Publisher()
    meter.publish("meters/b0/status", {"ts": time.time() - 86_400, "quality": "bad"}, not WITHOUT)
    meters.start_driver()
    time.sleep(1)
    meter.publish("meters/b0/data", {"ts": time.time(), "volts": 253, "quality": "good"})
    needs(meters.pu, "the reading", gap=0.3)
    meters.stop("driver")
    meters.start_driver()
    if until(lambda: meters.pu() is None, 8, 0.5):
        return "as the driver restarted, a message from yesterday withdrew a reading of seconds ago"


main(story)
