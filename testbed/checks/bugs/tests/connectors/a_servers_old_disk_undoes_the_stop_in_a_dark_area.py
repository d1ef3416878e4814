"""The IEEE 2030.5 server's disk is imaged. Later a stop is given, and the real client py20305 is at 0 W, with a default of 0 W.
Then the home's area goes dark, and the server comes back from the image. The keepers, in another area, are up, and have the stop.
The server repeats the default and the control that its `clients.sqlite` has, which are from before the stop. The home exports again.
Release 0.6.0 told it nothing, so it stayed at 0 W.

Right: a node with an old disk catches up before it answers, so the home stays at 0 W.
With --without, the server comes back with its own disk.
"""

import time
from pathlib import Path

from common import Py20305, Utility
from rig.disks import Disk
from rig.story import WITHOUT, main, needs, until

PROGRAM = """lease 30 s.
table  home(id; controller)           at controller.
output export_limit(home; kw: number) at home take min stop 0.
failsafe export_limit(H, 1.5) if home(H, _).
export_limit(H, 5) if home(H, _).
"""


def story(poletop):
    cluster = Utility(poletop, {"h1": {"controller": "p1", "poll_s": 5}}, far=["s4", "p1"])
    cluster.deploy(PROGRAM)
    cluster.serve_clients()
    client, disk = Py20305(cluster, "h1"), Disk(Path("cluster/sep2/data"))
    needs(lambda: client.watts() == 5000, "the limit", 30)
    cluster.pause("server")
    disk.copy_to(Path("image"))
    cluster.resume("server")
    cluster.run("stop --timeout 1s")
    needs(lambda: client.watts() == 0, "the stop", 30)
    time.sleep(2)
    cluster.kill("server", "s4", "p1")
    if not WITHOUT:
        disk.put_back(Path("image"))
    began = time.time()
    cluster.serve_clients()
    is_freed = until(lambda: client.watts() != 0, 40, 0.5)
    print("seconds from the restart, and watts:", client.show(began))
    print(cluster.run("overrides stop --timeout 1s").said)
    if is_freed:
        yield f"under the stop, the home's export limit is now {client.watts()} W"


main(story)
