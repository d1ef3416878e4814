"""Each message of a meter lists its last three records, so that a lost one costs nothing. The meter dies, and the broker sends its will.

The repeated records keep a backlog open, so the will is taken for one of its bad records. The dead meter's reading counts for all of
its `fresh`.

Right, by docs/mqtt.md: a last will withdraws its meter's reading.
--without: each message has one record.
"""

import time

from common import Meters, Publisher
from rig.story import WITHOUT, main, needs, until

KEYS = """topic = "meters/{id}"
each = "records"
time = "ts"
valid.quality = "good"
columns.pu = { field = "volts", per = "nominal_v" }"""


def story(poletop):
    meters = Meters(poletop, KEYS)
    meters.start_driver()
    meter = Publisher(will=("meters/b0", {"records": [{"ts": time.time(), "quality": "offline"}]}, False))
    time.sleep(3)
    records = []
    for _ in range(4):
        records.append({"ts": time.time(), "volts": 230, "quality": "good"})
        meter.publish("meters/b0", {"records": records[-1 if WITHOUT else -3 :]})
        time.sleep(1)
    needs(meters.pu, "the reading", gap=0.3)
    meter.publish("meters/b0", {"records": records[-1 if WITHOUT else -3 :] + [records[-1] | {"ts": time.time()}]})
    meter.link.close()
    if not until(lambda: meters.pu() is None, 10, 0.5):
        return f"10 s after its will, the dead meter's {meters.pu()} pu still counts"


main(story)
