"""b5 reads an `optional` 1.08 pu, and its equipment sends that every 200 ms throughout. Its gateway is paused for 1.1
s. On waking it says that it has no reading, though fresh ones wait on its socket. The whole feeder is written full
power, b5 too.

--without: the pauses last 0.6 s.
"""

import random
import signal
import time

from rig.grids.high_bus import HighBus
from rig.story import WITHOUT, main, now


def story(poletop):
    cluster = HighBus(poletop)
    buses = cluster.buses
    cluster.deploy_the_cut()

    failed = 0
    for _ in range(12):
        cluster.await_the_cut()
        time.sleep(random.uniform(1, 1.6))
        cluster.send(signal.SIGSTOP, buses[-1])
        time.sleep(0.6 if WITHOUT else 1.1)
        woken = now()
        cluster.send(signal.SIGCONT, buses[-1])
        time.sleep(2)
        own = [(it["value"], round(it["at"] - woken, 2)) for it in cluster.record.of(buses[-1]) if it["at"] > woken]
        lifted = {it["device"] for it in cluster.record.writes if it["at"] > woken and it["value"] > 2}
        print(len(lifted), "were lifted after it woke. b5 was written (kw, seconds):", own)
        failed += buses[-1] in lifted
    return failed >= 2


main(story)
