"""One program hands its inverters over to another, as docs/teams.md says: the new one is deployed, and then the old one is removed.
A fact of the new one follows. A gateway that was paused meanwhile gets both changes before the new program's first answer, and drops
the old claim. So the inverter is written what `main` alone allows, which no revision gave it.

--without: no fact follows.
"""

import signal
from time import sleep

from rig.grids.shared import STEPPED, VOLTAGE, Shared, program
from rig.story import WITHOUT, main, now, size

HELD = f"""{VOLTAGE}fact spare(; kw: number) everywhere.
failsafe limit(I, 2) if inverter(I, _, _).
peak(max V) if voltage(_, V).
limit(I, KW) if inverter(I, _, _), peak(V), V < 1.2.
limit(I, Kw) if inverter(I, _, _), peak(V), V > 1.1, spare(Kw).
"""


def story(poletop):
    cluster = Shared(poletop)
    cluster.add_program("main", program("lease 60 s.", STEPPED))
    cluster.add_program("team0", program("program team0.\nlease 60 s.", HELD.replace("KW", "4")))
    cluster.await_limits(4, 4, 4)
    raised = []
    for turn in range(1, 4):
        kw, name, since = 4 + turn % 2, f"team{turn}", now()
        cluster.send(signal.SIGSTOP, "bus/b0")
        cluster.add_program(name, program(f"program {name}.\nlease 60 s.", HELD.replace("KW", str(kw))))
        cluster.show(f"remove team{turn - 1} --yes")
        sleep(3)
        if not WITHOUT:
            cluster.show(f"put spare kw={turn} --no-wait")
        sleep(3)
        cluster.send(signal.SIGCONT, "bus/b0")
        cluster.await_limits(kw, kw, kw)
        trail = cluster.trail(0, since)
        raised += [f"in handover {turn}, i0 was written {trail}"] * any(value > 5 for _, value, _ in trail)
    size(len(raised))
    return raised


main(story)
