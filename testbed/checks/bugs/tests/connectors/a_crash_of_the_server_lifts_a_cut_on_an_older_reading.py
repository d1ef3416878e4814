"""A home posts a normal voltage, which the server saves to its disk. Later it posts an over-voltage, is thanked with a 2xx, and is cut to 0.
The server is killed and starts again. It saves readings only once a minute, so it recalls the OLDER, normal one, and gives the home 5 kW by a rule,
until the home next posts, five minutes later by default. No input has changed, and the reference gives 0.

Right: a crash may cost time but no right answer. The home has 0, or at worst its fail-safe for want of a reading.
With --without, the server is stopped cleanly.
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


def stores(cluster):
    return [it for name in ("readings.json", "clients.sqlite*") for it in cluster.root.glob(f"cluster/sep2/data/**/{name}")]


def story(poletop):
    cluster = Utility(poletop, {"h1": {"poll_s": 60, "post_s": 300}})
    cluster.deploy(PROGRAM)
    cluster.serve_clients()
    client = Client(cluster, "h1")
    client.post(29, 240)
    needs(lambda: client.polled() == 5000, "the limit", gap=1)
    needs(lambda: any(b"voltage" in it.read_bytes() for it in stores(cluster)), "the save", 70, 0.5)
    client.post(29, 270)
    needs(lambda: client.polled() == 0, "the cut", gap=1)
    time.sleep(10)
    (cluster.stop if WITHOUT else cluster.kill)("server")
    cluster.serve_clients()
    time.sleep(8)
    needs(client.poll, "a poll")
    print(client.show(), cluster.rows("voltage"))
    if client.watts() > 1500:
        yield f"the last voltage that it posted is 1.125, and the home has been raised from 0 to {client.watts()} W"


main(story)
