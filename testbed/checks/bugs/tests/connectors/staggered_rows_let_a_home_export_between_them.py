"""A home with `stagger_s` 10 has four adjoining rows of 0 kW, under a fail-safe of 1.5 kW. The cluster dies before the first.
`stagger_s` is said only to delay a start. But the server also shortens every row by as much, though each is *tighter* than the default.
So the rows no longer adjoin: the real client py20305 ends each early, starts the next late, and exports 1.5 kW in between, for up to twice the stagger.

Right: from the first row's start (plus the stagger) to the last one's end, the home is at 0 W. A dip of a few milliseconds is allowed.
With --without, `stagger_s` is 0.
"""

import itertools
import time

from common import Py20305, Utility
from rig.story import WITHOUT, main, needs

PROGRAM = """lease 24 s.
table    home(id; controller)                 at controller.
input    voltage(home; pu: number)            at home optional fresh 60 s.
output   export_limit(home; kw: number)       at home take min stop 0.
schedule envelope(home; export_limit: number) at home optional.
failsafe export_limit(H, 1.5) if home(H, _).
export_limit(H, Kw) if envelope(H, Kw), voltage(H, _).
"""
STAGGER_S, ROW_S, ROWS = 10, 20, 3


def story(poletop):
    cluster = Utility(poletop, {"h1": {"stagger_s": 0 if WITHOUT else STAGGER_S}})
    cluster.deploy(PROGRAM)
    cluster.serve_clients()
    start = int(time.time()) + 20
    cluster.save_rows("envelope", "export_limit", [("h1", start + ROW_S * n, start + ROW_S * (n + 1), 0) for n in range(ROWS)])
    time.sleep(2)
    client = Py20305(cluster, "h1")
    needs(lambda: cluster.log(client.name).count("state=scheduled") >= 1 and client.watts() == 1500, "the future controls", 15)
    time.sleep(1)
    cluster.kill("server", *cluster.controllers)
    end = start + ROW_S * ROWS
    time.sleep(end + 1 - time.time())
    print("seconds from the first row's start, and watts:", client.show(start))
    limits = [*client.limits(), (end, None)]
    spans = [(max(at, start + STAGGER_S + 1), min(until, end - 1)) for (at, watts), (until, _) in itertools.pairwise(limits) if watts != 0]
    loose = [(round(a - start), round(b - start)) for a, b in spans if b - a > 1]
    if loose:
        yield f"within {ROW_S * ROWS} s of rows of 0 kW, the home was at its default of 1500 W for these seconds: {loose}"


main(story)
