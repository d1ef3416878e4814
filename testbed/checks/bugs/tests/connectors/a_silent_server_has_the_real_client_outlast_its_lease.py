"""docs/ieee-2030-5.md: if the server dies, "each client runs out its control, and goes to its default". That was checked only with a killed process, whose port refuses at once.
Here the server falls silent instead, as when its machine loses power or a home's internet goes down. Every control asks for a response on its outcome,
and the real client py20305 posts that, with all its retries, BEFORE it goes to its default. So the home keeps 5 kW long after its lease has ended.

Right: the home is at its default of 1.5 kW within a lease of the server's last answer.
With --without, the server is killed.
"""

import time

from common import Py20305, Utility
from rig.story import WITHOUT, main, needs, until

LEASE_S = 24
PROGRAM = f"""lease {LEASE_S} s.
table  home(id; controller)           at controller.
output export_limit(home; kw: number) at home take min stop 0.
failsafe export_limit(H, 1.5) if home(H, _).
export_limit(H, 5) if home(H, _).
"""


def story(poletop):
    cluster = Utility(poletop, {"h1": {}})
    cluster.deploy(PROGRAM)
    cluster.serve_clients()
    client = Py20305(cluster, "h1")
    needs(lambda: client.watts() == 5000, "the limit", 30)
    time.sleep(2)
    (cluster.kill if WITHOUT else cluster.pause)("server")
    began = time.time()
    until(lambda: client.watts() == 1500, LEASE_S + 70, 0.5)
    print("seconds from the server's last answer, and watts:", client.show(began))
    if (late := time.time() - began - LEASE_S) > 2:
        yield f"the home kept 5000 W for {late:.0f} s beyond its lease, and now has {client.watts()}"


main(story)
