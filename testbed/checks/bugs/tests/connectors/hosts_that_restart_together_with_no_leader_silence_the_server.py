"""The keepers are down, and the two controllers that host the homes restart at once. Both answer again, and serve an ordinary gateway of the
same site. But neither can vouch for the IEEE 2030.5 server until a leader has spoken, so it hangs up on every client.

Right: "Every keeper is down: control goes on" (docs/ieee-2030-5.md). The home is served, as the ordinary gateway's inverter is.
--without: the hosts are not restarted.
"""

import time

from common import Client, Utility
from rig.equipment import Bus
from rig.story import WITHOUT, main, needs, until

PROGRAM = """lease 24 s.
table  home(id; controller)           at controller.
table  bus(id; controller)            at controller.
output export_limit(home; kw: number) at home take min stop 0.
output limit(bus; kw: number)         at bus take min.
failsafe export_limit(H, 1.5) if home(H, _).
failsafe limit(B, 1.5) if bus(B, _).
export_limit(H, 5) if home(H, _).
limit(B, 5) if bus(B, _).
"""


def story(poletop):
    cluster = Utility(poletop, {"h1": {"controller": "p1"}}, far=["s4", "p1"], bus=["id,controller", "b1,p1"])
    cluster.start("bus/b1")
    Bus(cluster, "bus/b1", [])
    cluster.deploy(PROGRAM)
    cluster.serve_clients()
    client = Client(cluster, "h1")
    needs(lambda: client.polled() == 5000 and cluster.record.computed("bus/b1") == 5, "the limits", gap=1)
    cluster.kill(*cluster.keepers)
    time.sleep(2)
    if not WITHOUT:
        cluster.kill("p1", "s4")
        cluster.start("p1", "s4")
    time.sleep(8)
    if not until(client.poll, 14, 1):
        yield f"22 s after its hosts came back the server hangs up on its client, and an ordinary gateway gives {cluster.record.state('bus/b1')}"


main(story)
