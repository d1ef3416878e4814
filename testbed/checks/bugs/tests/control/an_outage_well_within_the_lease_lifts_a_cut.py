"""b5 reads an `optional` 1.08 pu throughout, and the powers move. Its link is down for 1.3 to 1.45 s. The others still
hold a good lease on the cut when it is back, yet they are written full power. a79917ef rides that through.

--without: the outages last 0.8 s.
"""

import random
import time

from rig.grids.high_bus import UNCUT, HighBus
from rig.links import heal
from rig.story import WITHOUT, main, now

PROGRAM = UNCUT
PROGRAM += """input power(bus; kw: number) at bus optional.
total(F, sum P) if power(B, P), bus(B, F, _).
limit(B, P + 6) if power(B, P).
limit(B, P / 2) if bus(B, F, _), over(F), power(B, P).
limit(B, T / 12) if bus(B, F, _), over(F), total(F, T).
"""


def story(poletop):
    cluster = HighBus(poletop)
    buses = cluster.buses
    for bus in buses:
        pu = 1.08 if bus == buses[-1] else 1
        cluster.equip(
            bus,
            [bus],
            lambda bus=bus, pu=pu: {
                (bus, "voltage"): {"pu": pu},
                (bus, "power"): {"kw": round(random.uniform(3, 3.9), 2)},
            },
        )
    cluster.deploy(PROGRAM)

    failed = 0
    for _ in range(12):
        cluster.await_the_cut()
        time.sleep(random.uniform(1, 1.5))
        cluster.cut(buses[-1:], cluster.controllers)
        began = now()
        time.sleep(0.8 if WITHOUT else random.uniform(1.3, 1.4))
        heal()
        healed = now()
        time.sleep(2)
        lifts = [it["at"] - began for it in cluster.record.writes if it["at"] > began and it["value"] > 2]
        print(
            f"an outage of {healed - began:.2f} s:",
            f"{len(lifts)} uncut writes from {min(lifts):.2f} s" if lifts else "none",
        )
        failed += bool(lifts) and healed - began < 1.5 and cluster.lateness(began, now()) < 0.1
    return failed >= 2


main(story)
