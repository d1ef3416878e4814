"""A meter's last will says `"quality": "bad"`. Its link breaks, and the broker publishes that.

A will is written when its client connects, so its time is always older than the last reading's
(https://github.com/VDA5050/VDA5050/issues/648; MQTT 3.1.1, section 3.1.2.5). The driver counts it as a repeat, and does not even log it.
The dead meter's value stays in force for the rest of its `fresh`. The manual says that a message which is no newer is ignored, but also that any
other quality makes the input missing, and a will is MQTT's own way to say so.

Right: a bad quality that is heard live withdraws the reading.
--without: the meter itself publishes the same message, with the time of now.
"""

import time

from common import Meters, Publisher
from rig.story import WITHOUT, main, needs, until

KEYS = 'topic = "meters/{id}"\ntime = "ts"\nvalid.quality = "good"\ncolumns.pu = { field = "volts", per = "nominal_v" }'


def story(poletop):
    meters = Meters(poletop, KEYS)
    meters.start_driver()
    meter = Publisher(will=None if WITHOUT else ("meters/b0", {"ts": time.time(), "quality": "bad"}, False))
    time.sleep(1)
    meter.publish("meters/b0", {"ts": time.time(), "volts": 253, "quality": "good"})
    needs(meters.pu, "the reading", gap=0.3)
    logged = len(meters.log("driver"))
    if WITHOUT:
        meter.publish("meters/b0", {"ts": time.time(), "quality": "bad"})
    meter.link.close()
    if not until(lambda: meters.pu() is None, 10, 0.5):
        news = meters.log("driver")[logged:].strip() or "nothing"
        return f"10 s after the will, the dead meter's {meters.pu()} is still its bus's voltage; logged: {news}"


main(story)
