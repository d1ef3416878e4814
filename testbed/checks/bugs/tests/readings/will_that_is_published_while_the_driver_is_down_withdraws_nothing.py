"""A meter drops off while the MQTT driver is restarting. The broker publishes its will, and retains it. A will is written when its client
connects, so it is dated before the meter's last reading, and the driver takes it for an old one. The dead meter's reading is used for all its `fresh`.

Right: the reading is withdrawn once the driver is back.
--without: the meter drops off once the driver is back.
"""

import time

from common import Meters, Publisher
from rig.story import WITHOUT, main, needs, until

KEYS = 'topic = "meters/{id}/+"\ntime = "ts"\nvalid.quality = "good"\ncolumns.pu = { field = "volts", per = "nominal_v" }'


def story(poletop):
    meters = Meters(poletop, KEYS)
    meter = Publisher(will=("meters/b0/status", {"ts": time.time(), "quality": "bad"}, True))
    meters.start_driver()
    time.sleep(2)

    def is_read():
        meter.publish("meters/b0/data", {"ts": time.time(), "volts": 253, "quality": "good"})
        return meters.pu()

    needs(is_read, "the reading", gap=0.5)
    meters.stop("driver")
    if not WITHOUT:
        meter.link.close()
    time.sleep(1)
    meters.start_driver()
    meter.link.close()
    if not until(lambda: meters.pu() is None, 8, 0.5):
        return "the broker has the meter's will, and 8 s after the driver came back its last reading is still used"


main(story)
