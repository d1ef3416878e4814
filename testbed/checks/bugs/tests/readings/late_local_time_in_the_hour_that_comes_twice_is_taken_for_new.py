"""A logger that gives local times passes a backlog on, an hour late, in the hour after the clocks went back. Each report is taken for one
that is seconds old. So the rules are given a reading that is an hour old, under `fresh 10 min`.

Right: a time that may be an hour old gives no reading, or the driver asks for an offset in the timestamp.
--without: it is a day earlier, and the reports are as late.
"""

import time
from datetime import datetime, timezone
from zoneinfo import ZoneInfo

from common import Meters, Publisher
from rig.clocks import calendar_ahead
from rig.story import WITHOUT, main, until

ZONE = "America/Chicago"
KEYS = f'topic = "meters/{{id}}"\ntime = "ts"\ntime_zone = "{ZONE}"\ncolumns.pu = {{ field = "volts", per = "nominal_v" }}'
SECOND_0130 = datetime(2027, 11, 6 if WITHOUT else 7, 7, 30, tzinfo=timezone.utc).timestamp()


def story(poletop):
    meters, meter, ahead = Meters(poletop, KEYS), Publisher(), round(SECOND_0130 - time.time())
    meters.wrappers["driver"] = calendar_ahead(ahead)
    meters.start_driver()

    def is_used():
        measured = datetime.fromtimestamp(time.time() + ahead - 3601, ZoneInfo(ZONE))
        meter.publish("meters/b0", {"ts": measured.strftime("%Y-%m-%dT%H:%M:%S"), "volts": 230})
        return meters.pu()

    return until(is_used, 8, 1) and "under `fresh 10 min`, a report that was measured over an hour ago is used"


main(story)
