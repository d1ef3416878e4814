"""docs/ieee-2030-5.md: a row of `sep2_registered` "that is deleted, or lost in a restore, comes back when its client next polls".
Only a poll of the program or its controls brings it back. Until then the device is hidden, and its client's other polls get 404 or an empty list.
Here the real client py20305 has a limit of 5 kW, an operator deletes its row, and its next request is the periodic one for its assignments or device.
It drops its program, never polls its controls again, and keeps 5 kW beyond its lease and through a stop. The row never comes back.

The other resources are polled every 10 s here and the controls every 30 s, so that such a poll surely comes first. At the default rates it would for about one deletion in five at most.

Right: the row comes back, and the stop reaches the home.
With --without, the row is not deleted.
"""

import time

from common import Py20305, Utility
from rig.story import WITHOUT, main, needs, until

PROGRAM = """lease 64 s.
table  home(id; controller)           at controller.
output export_limit(home; kw: number) at home take min stop 0.
failsafe export_limit(H, 1.5) if home(H, _).
export_limit(H, 5) if home(H, _).
"""


def story(poletop):
    cluster = Utility(poletop, {"h1": {"poll_s": 30}}, settings=["devices_poll_s = 10", "assignments_poll_s = 10"])
    cluster.deploy(PROGRAM)
    cluster.serve_clients()
    client = Py20305(cluster, "h1")
    needs(lambda: client.watts() == 5000, "the limit", 45)
    time.sleep(2)
    began = time.time()
    if not WITHOUT:
        cluster.must(f"delete sep2_registered lfdi={cluster.lfdis['h1']}")
    time.sleep(12)
    cluster.run("stop --timeout 1s")
    has_stopped = until(lambda: client.watts() == 0, 62, 0.5)
    print("seconds from the deletion, and watts:", client.show(began))
    print(cluster.must("facts"))
    if not has_stopped:
        yield f"{time.time() - began:.0f} s after the deletion, past its lease and under a stop, the home still has {client.watts()} W"


main(story)
