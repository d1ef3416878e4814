"""A schedule's row of 0.2 kW is published ahead. The server's machine is lost, and its folder is started on another without `data`, as
docs/ieee-2030-5.md says. The operator then clears the schedule. A control that merely leaves a list is not cancelled, and the new server
does not know of this one. So the home will run the withdrawn row, for all its hours.

Right: the row's control is listed as cancelled, or a newer one covers it.
--without: the server restarts with its data.
"""

import shutil
import time

from common import Client, Utility
from rig.story import WITHOUT, main, needs, until

PROGRAM = """lease 20 s.
table    home(id; controller)           at controller.
schedule envelope(home; export_limit: number) at home optional.
output   export_limit(home; kw: number) at home take min stop 0.
failsafe export_limit(H, 1.5) if home(H, _).
export_limit(H, Kw) if envelope(H, Kw).
"""


def story(poletop):
    cluster = Utility(poletop, {"h1": {"poll_s": 2}})
    cluster.deploy(PROGRAM)
    cluster.serve_clients()
    client, known, begins = Client(cluster, "h1"), {}, time.time() + 600

    def planned():
        """What the home will obey in the row's first hour. It keeps each control until that is cancelled."""
        client.poll()
        known.update({it["mrid"]: it for it in client.controls})
        client.controls = list(known.values())
        return client.watts(at=begins + 1800)

    cluster.save_rows("envelope", "export_limit", [("h1", begins, begins + 4 * 3600, 0.2)])
    needs(lambda: planned() == 200, "the row's control", gap=0.5)
    cluster.stop("server")
    if not WITHOUT:
        shutil.rmtree("cluster/sep2/data")
    cluster.serve_clients()
    cluster.must("schedule envelope --clear --yes --timeout 60s")
    needs(client.poll, "a poll", gap=0.5)
    if not until(lambda: planned() != 200, 10, 0.5):
        yield "the schedule is clear, and the home will run its row of 0.2 kW for 4 h"


main(story)
