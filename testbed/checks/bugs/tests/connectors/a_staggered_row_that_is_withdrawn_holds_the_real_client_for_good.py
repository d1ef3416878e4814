"""No fault. A home with `stagger_s` 2 and no lease follows a lone row of 1 kW, which the server has sent with a `randomizeStart`.
An operator withdraws the row, and lowers the fail-safe from 1.5 to 0.5 kW. The server cancels the control.
The real client py20305 should wind such a control down, but never does, and takes no default meanwhile. The home stays at 1 kW.

Right: it has 0.5 kW from its next poll, plus the stagger.
With --without, `stagger_s` is 0.
"""

import time

from common import Py20305, Utility
from rig.story import WITHOUT, main, needs, until

PROGRAM = """lease 24 s.
table    home(id; controller)                 at controller.
input    voltage(home; pu: number)            at home optional fresh 60 s.
output   export_limit(home; kw: number)       at home take min stop 0.
schedule envelope(home; export_limit: number) at home optional.
failsafe export_limit(H, {}) if home(H, _).
export_limit(H, Kw) if envelope(H, Kw), voltage(H, _).
"""


def story(poletop):
    cluster = Utility(poletop, {"h1": {"stagger_s": 0 if WITHOUT else 2, "nominal_v": ""}})
    cluster.deploy(PROGRAM.format(1.5))
    cluster.serve_clients()
    start = int(time.time()) + 5
    cluster.save_rows("envelope", "export_limit", [("h1", start, start + 30, 1)])
    client = Py20305(cluster, "h1")
    needs(lambda: client.watts() == 1000, "the row", 25)
    cluster.save_rows("envelope", "export_limit", [("h1", start, start + 30, "none")])
    cluster.deploy(PROGRAM.format(0.5))
    began = time.time()
    has_followed = until(lambda: client.watts() == 500, 50, 0.5)
    print("seconds from the change, and watts:", client.show(began))
    if not has_followed:
        yield f"50 s after its row was withdrawn, and past that row's end, the home has {client.watts()} W under a fail-safe of 500"


main(story)
