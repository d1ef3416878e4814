"""A home is held at 0 W by the stop, at the real client py20305. The controllers of its area then go down, and the keepers, in another area, stay up.
An operator corrects the home's id in the grid model, keeping its certificate. (By the code, a home that is added then fares the same.)
The server learns of that from the leader, but its gateway cannot get the new assignment. After 5 s the server takes "not in my assignment" for
"no program claims it", and serves the home an empty list and an EMPTY default control. The client lifts its limit altogether, under the stop.

Right: the home's controls are withheld until its setpoints are known, so it keeps its default of 0 W.
With --without, the area's controllers stay up.
"""

import time

from common import Py20305, Utility
from rig.story import WITHOUT, main, needs, until, write

PROGRAM = """lease 60 s.
table  home(id; controller)           at controller.
output export_limit(home; kw: number) at home take min stop 0.
failsafe export_limit(H, 1.5) if home(H, _).
export_limit(H, 5) if home(H, _).
"""


def story(poletop):
    cluster = Utility(poletop, {"h1": {"controller": "p1"}, "h2": {"controller": "p1"}}, far=["s4", "p1"])
    cluster.deploy(PROGRAM)
    cluster.serve_clients()
    client = Py20305(cluster, "h1")
    needs(lambda: client.watts() == 5000, "the limit", 30)
    cluster.run("stop --timeout 1s")
    needs(lambda: client.watts() == 0, "the stop", 30)
    if not WITHOUT:
        cluster.kill("s4", "p1")
    homes = (cluster.root / "cluster/grid/home.csv").read_text()
    write("cluster/grid/home.csv", homes.replace("h1,", "house-1,").rstrip())
    began = time.time()
    cluster.show("deploy program.rules --grid cluster/grid --yes")
    is_freed = until(lambda: client.watts() != 0, 30, 0.5)
    print("seconds from the deploy, and watts:", client.show(began))
    print(cluster.run("overrides stop").said)
    if is_freed:
        yield f"under the stop, the home's export limit is now {client.watts()}"


main(story)
