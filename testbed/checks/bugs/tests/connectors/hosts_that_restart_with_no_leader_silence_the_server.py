"""docs/ieee-2030-5.md: with every keeper down, control goes on, and the server falls silent only if it hears neither a leader nor a quarter of its hosts.
Here the keepers are down, and the two controllers that host the homes are restarted, one well after the other. Both answer again, and serve an ordinary gateway of the same site.
But a host that has once refused the server's old session never vouches for it again until a leader has spoken. So the server hangs up on every client, and stops its gateways.

Right: the home is served, as the ordinary gateway's inverter is.
With --without, the hosts are not restarted.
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
    for host in "p1", "s4":
        time.sleep(8)
        needs(client.poll, "control with no keeper", 10, 1)
        if not WITHOUT:
            cluster.kill(host)
            cluster.start(host)
    time.sleep(30)
    is_served = until(client.poll, 10, 1)
    print("the ordinary gateway's device has", cluster.record.state("bus/b1"), "and the home", client.watts())
    needs(lambda: cluster.record.computed("bus/b1") == 5, "the ordinary gateway's control", 5)
    if not is_served:
        yield "40 s after its hosts came back, the server still hangs up on every client"


main(story)
