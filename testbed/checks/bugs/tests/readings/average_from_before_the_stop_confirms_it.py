"""A client labels each average with the period that is just beginning, and not the one that it covers.

open-dynamic-export did so until https://github.com/longzheng/open-dynamic-export/pull/142, and the CSIP-AUS test harness has
since gained a check for it (https://github.com/bsgip/cactus-runner/pull/246). Such a post can be told: its period ends minutes
in the future. The server looks only at the start, so five minutes of cloud from before the stop pass for a reading after it.
The stop is confirmed within seconds, by an inverter that has ignored it. Each such reading also counts as a whole period younger than it is.

Right: an average whose period has yet to end is from the future, and the stop stays acknowledged.
--without: the same average has its true period.
"""

import time

from common import INVERTER, LIMITED, REVERSE, WATTS, Homes, kind, reading
from rig.story import WITHOUT, main, until


def story(poletop):
    homes = Homes(poletop, LIMITED.replace("60 s", "20 min"), post_s=300)
    (client,) = homes.clients
    point = client.declare(1, INVERTER, {10: kind(WATTS, flowDirection=REVERSE)})
    client.go_on_polling()
    homes.stop_and_see_it_started(client)
    time.sleep(2)
    client.post(point, 10, reading(0, int(time.time()) - 300 * WITHOUT, 300))
    is_confirmed = until(homes.stop_is_confirmed, 6, 0.5)
    print(homes.run("overrides stop --timeout 1s").said, homes.run("watch power --once").said, sep="\n")
    if is_confirmed:
        return "the stop is confirmed by an average over a period that ends nearly 300 s from now"


main(story)
