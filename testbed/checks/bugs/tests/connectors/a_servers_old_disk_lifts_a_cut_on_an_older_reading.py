"""A home posts a normal voltage, and the IEEE 2030.5 server is stopped, backed up and started. The home then posts an over-voltage, and is cut to 0.
The server comes back from the backup. It finds that its disk is an old one, and doubts the controls that it has there, but not the readings.
So it offers the OLDER, normal voltage, and a rule gives the home 5 kW until it next posts. Every controller is up, and no input has changed.

Right: a node with an old disk gives no wrong answer. The home has 0, or at worst its fail-safe for want of a reading.
With --without, the server comes back with its own disk.
"""

import time
from pathlib import Path

from common import Client, Utility
from rig.disks import Disk
from rig.story import WITHOUT, main, needs, until

PROGRAM = """lease 15 min.
table  home(id; controller)           at controller.
input  voltage(home; pu: 0.7..1.3)    at home optional fresh 30 min.
output export_limit(home; kw: number) at home take min stop 0.
failsafe export_limit(H, 1.5) if home(H, _).
export_limit(H, 5) if voltage(H, _).
export_limit(H, 0) if voltage(H, V), V > 1.1.
"""


def story(poletop):
    cluster = Utility(poletop, {"h1": {"poll_s": 60, "post_s": 300}})
    cluster.deploy(PROGRAM)
    cluster.serve_clients()
    client, disk = Client(cluster, "h1"), Disk(Path("cluster/sep2/data"))
    client.post(29, 240)
    needs(lambda: client.polled() == 5000, "the limit", gap=1)
    cluster.stop("server")
    disk.copy_to(Path("image"))
    cluster.serve_clients()
    client.post(29, 270)
    needs(lambda: client.polled() == 0, "the cut", gap=1)
    cluster.stop("server")
    if not WITHOUT:
        disk.put_back(Path("image"))
    cluster.serve_clients()
    time.sleep(3)
    is_raised = until(lambda: client.polled() > 1500, 10, 1)
    print(client.show(), cluster.rows("voltage"))
    if is_raised:
        yield f"the last voltage that it posted is 1.125, and the home has been raised from 0 to {client.watts()} W"


main(story)
