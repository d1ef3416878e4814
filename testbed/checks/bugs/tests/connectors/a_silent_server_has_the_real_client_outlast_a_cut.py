"""A home is cut to 0.5 kW by its voltage, under a fail-safe of 1.5 kW, and the IEEE 2030.5 server falls silent.
A control that is tighter than the default asks for a response on its outcome. The real client py20305 posts that, with all its retries,
before it ends the control. So the cut outlasts its lease, as a row outlasts its end.

Right: the home is at its default within a lease of the server's last answer.
With --without, the server is killed, so that its port refuses at once.
"""

import time

from common import Py20305, Utility
from rig.story import WITHOUT, main, needs, until

LEASE_S = 24
PROGRAM = f"""lease {LEASE_S} s.
table  home(id; controller)           at controller.
input  voltage(home; pu: number)      at home optional fresh 30 min.
output export_limit(home; kw: number) at home take min stop 0.
failsafe export_limit(H, 1.5) if home(H, _).
// The demonstration device reports 240 V.
export_limit(H, 0.5) if voltage(H, V), V > 1.05.
"""


def story(poletop):
    cluster = Utility(poletop, {"h1": {"nominal_v": 220}})
    cluster.deploy(PROGRAM)
    cluster.serve_clients()
    client = Py20305(cluster, "h1")
    needs(lambda: client.watts() == 500, "the cut", 60)
    time.sleep(2)
    (cluster.kill if WITHOUT else cluster.pause)("server")
    began = time.time()
    until(lambda: client.watts() == 1500, LEASE_S + 70, 0.5)
    print("seconds from the server's last answer, and watts:", client.show(began))
    if (late := time.time() - began - LEASE_S) > 2:
        yield f"the home kept 500 W for {late:.0f} s beyond its lease"


main(story)
