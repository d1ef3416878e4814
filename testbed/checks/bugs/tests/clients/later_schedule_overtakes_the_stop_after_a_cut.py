"""A schedule holds an inverter at 0. While its area is cut off from the keepers, the stop is saved. Just after the link returns, a
schedule of 5 kW is saved. That reaches the gateway first, and starts the inverter under the stop. With --without the
schedule is saved 4 s later.
"""

import time
from time import sleep

from rig.grids.town import RATED, Town, brief
from rig.links import drop, heal
from rig.story import WITHOUT, main, needs, now, stamp, write

PROGRAM = RATED + "schedule envelope(inverter; kw: number) at inverter optional.\nlimit(I, Kw) if envelope(I, Kw).\n"
KEEPERS = "{ 7400, 7401, 7402 }"


def story(poletop):
    c, wrong = Town(poletop, PROGRAM).up(), 0
    span = f"{stamp(time.time() - 60)},{stamp(time.time() + 3600)}"

    def save(kw):
        write("rows.csv", "inverter,from,until,kw", *(f"{it},{span},{kw}" for it in c.inverters))
        c.must("schedule envelope --from rows.csv --no-wait")

    for turn in range(8):
        save(0)
        needs(lambda: set(c.values().values()) == {0}, "the schedule")
        sleep(2)
        drop(f"udp sport {KEEPERS} udp dport != {KEEPERS}", f"udp dport {KEEPERS} udp sport != {KEEPERS}")
        c.must("stop --reason fire")
        sleep(turn * 0.43)
        began = now()
        heal()
        sleep(4 * WITHOUT)
        save(5)
        sleep(2)
        print("writes after the link returned:", brief(c.since(began), began))
        wrong += any(it["value"] for it in c.since(began))
        c.must("lift stop")
    return wrong and f"an inverter was raised from 0 to 5 kW under a saved stop after {wrong} of 8 cuts"


main(story)
