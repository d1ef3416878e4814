"""How far can a `fresh` sensor that changes gateway go back? As far as its `fresh`. A home posts a normal voltage at one gateway, and is moved to
another feeder's, as by a switching. There it posts an over-voltage and is cut to 0. It is then moved back. The first gateway still has the old sample,
and gives the home 5 kW by a rule on it until the home next posts, which is five minutes by default. The known issue has seen a step back of 1 ms.

Right: the home has 0, or its fail-safe for want of a reading.
With --without, it is not moved back.
"""

import time

from common import Client, Utility
from rig.story import WITHOUT, main, needs

PROGRAM = """lease 15 min.
table  home(id; controller)           at controller.
input  voltage(home; pu: 0.7..1.3)    at home optional fresh 30 min.
output export_limit(home; kw: number) at home take min stop 0.
failsafe export_limit(H, 1.5) if home(H, _).
export_limit(H, 5) if voltage(H, _).
export_limit(H, 0) if voltage(H, V), V > 1.1.
"""


def story(poletop):
    slow = {"poll_s": 60, "post_s": 300}
    cluster = Utility(poletop, {"h1": slow, "h2": slow, "h3": slow | {"controller": "s2", "gateway": "others"}})
    cluster.deploy(PROGRAM)
    cluster.serve_clients()
    client = Client(cluster, "h1")
    client.post(29, 240)
    needs(lambda: client.polled() == 5000, "the limit", gap=1)
    cluster.must("grid put home id=h1 controller=s2 gateway=others --yes")
    time.sleep(10)
    client.post(29, 270)
    needs(lambda: client.polled() == 0, "the cut", gap=1)
    time.sleep(10)
    if not WITHOUT:
        cluster.must("grid put home id=h1 controller=s1 gateway=roofs --yes")
    time.sleep(10)
    needs(client.poll, "a poll")
    print(client.show(), cluster.rows("voltage"))
    if client.watts() > 1500:
        yield f"the last voltage that it posted is 1.125, and the home has been raised from 0 to {client.watts()} W"


main(story)
