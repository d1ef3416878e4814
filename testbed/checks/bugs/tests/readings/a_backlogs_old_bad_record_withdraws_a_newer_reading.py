"""A meter reports an over-voltage live, and then sends its backlog, in which one record of an hour ago has a bad quality.

The good records of the backlog are ignored, since they are older. The bad one is taken for a last will, and withdraws the newest reading.
So a cut that rests on that reading is lifted until the meter's next report. Release 0.6.0 kept the reading.

Right: a record that is dated before the meter's earlier live reports, and follows others as old, withdraws nothing.
--without: the backlog has only good records.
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
    meter.publish("meters/b0", {"ts": time.time(), "volts": 258, "quality": "good"})
    needs(meters.pu, "the reading", gap=0.3)
    for minutes in (65, 60, 55):
        quality = "bad" if minutes == 60 and not WITHOUT else "good"
        meter.publish("meters/b0", {"ts": time.time() - 60 * minutes, "volts": 230, "quality": quality})
    if until(lambda: meters.pu() is None, 5, 0.5) and not until(meters.pu, 3, 0.5):
        return "a bad record of an hour ago has removed the over-voltage that was reported a second before"


main(story)
