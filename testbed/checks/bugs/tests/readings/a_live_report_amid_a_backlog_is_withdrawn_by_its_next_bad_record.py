"""A meter sends its backlog, and goes on reporting meanwhile. Just after its live report of an over-voltage comes a bad record of an hour ago.

The live report makes the driver forget that a backlog is running, so the bad record is taken for a last will, and withdraws that report.
A cut that rests on it is lifted until the meter's next report.

Right, by docs/mqtt.md: an old message within 5 s of other old records withdraws nothing.
--without: the live report comes before the backlog.
"""

import time

from common import Meters, Publisher
from rig.story import WITHOUT, main, needs, until

KEYS = 'topic = "meters/{id}"\ntime = "ts"\nvalid.quality = "good"\ncolumns.pu = { field = "volts", per = "nominal_v" }'


def story(poletop):
    meters = Meters(poletop, KEYS)
    meters.start_driver()
    meter = Publisher()
    time.sleep(3)
    meter.publish("meters/b0", {"ts": time.time(), "volts": 257, "quality": "good"})
    needs(meters.pu, "the reading", gap=0.3)
    backlog = [(70, 230, "good"), (65, 230, "good"), (60, 230, "bad"), (55, 230, "good")]
    backlog.insert(0 if WITHOUT else 2, (0, 258, "good"))
    for minutes, volts, quality in backlog:
        meter.publish("meters/b0", {"ts": time.time() - 60 * minutes, "volts": volts, "quality": quality})
    if until(lambda: meters.pu() is None, 5, 0.5) and not until(meters.pu, 3, 0.5):
        return "a bad record of an hour ago, amid its backlog, has removed the over-voltage that was just reported"


main(story)
