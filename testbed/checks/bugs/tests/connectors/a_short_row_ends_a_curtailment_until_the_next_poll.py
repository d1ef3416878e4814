"""No fault. A home is curtailed to 0.5 kW by its voltage, under a fail-safe of 3 kW and a lease of 15 minutes. Its schedule has one row of 0 kW, which begins and
ends between two of its polls. (As a row of 5 minutes can under a `poll_s` of 600, or a row of a minute when one poll is missed.)
The server cuts the leased control where the row begins, and publishes nothing for the rest of the lease after the row ends.
So the real client py20305 goes from 0 to its default of 3 kW, amid the over-voltage, until it next polls. Neither the rules nor the schedule give that.

Right: after the row the home is back at 0.5 kW, whose lease has 14 minutes left.
With --without, there is no row.
"""

import itertools
import time

from common import Py20305, Utility
from rig.story import WITHOUT, main, needs

PROGRAM = """lease 15 min.
table    home(id; controller)                 at controller.
input    voltage(home; pu: number)            at home optional fresh 30 min.
output   export_limit(home; kw: number)       at home take min stop 0.
schedule envelope(home; export_limit: number) at home optional.
failsafe export_limit(H, 3) if home(H, _).
export_limit(H, Kw)  if envelope(H, Kw).
// The demonstration device reports 240 V.
export_limit(H, 0.5) if voltage(H, V), V > 1.05.
"""
POLL_S = 30


def story(poletop):
    cluster = Utility(poletop, {"h1": {"poll_s": POLL_S, "nominal_v": 220}})
    cluster.deploy(PROGRAM)
    cluster.serve_clients()
    client = Py20305(cluster, "h1")
    needs(lambda: client.watts() == 500, "the curtailment", 70)
    start = int(client.limits()[-1][0]) + POLL_S + 5
    if not WITHOUT:
        cluster.save_rows("envelope", "export_limit", [("h1", start, start + 8, 0)])
    time.sleep(start + POLL_S - time.time())
    print("seconds from the row's start, and watts:", client.show(start))
    limits = [*client.limits(), (time.time(), None)]
    loose = sum(until - at for (at, watts), (until, _) in itertools.pairwise(limits) if at > start - POLL_S and watts > 500)
    if loose > 1:
        yield f"the home was at its default of 3000 W for {loose:.0f} s, where the rules give 500"


main(story)
