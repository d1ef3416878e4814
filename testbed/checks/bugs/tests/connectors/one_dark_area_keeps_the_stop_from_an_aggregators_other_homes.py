"""An aggregator, the real client py20305, speaks for two homes in two areas. The second area's controllers are down, which costs the first home nothing.
Then the server is restarted. The second home's setpoints cannot be known, so each request for its program waits 4 s and is hung up on, for as long as the outage lasts.
That ends every poll of the aggregator's before it reads any control. The healthy home falls to its default, and a stop never reaches it: it goes on exporting 1.5 kW.

Right: a dark area costs a home in a healthy one nothing, and the stop reaches it at its next poll.
With --without, the second area's controllers stay up.
"""

import time

from common import Py20305, Utility
from rig.story import WITHOUT, main, needs, until

PROGRAM = """lease 30 s.
table  home(id; controller)           at controller.
output export_limit(home; kw: number) at home take min stop 0.
failsafe export_limit(H, 1.5) if home(H, "s1").
failsafe export_limit(H, 2.5) if home(H, "p1").
export_limit(H, 5) if home(H, "s1").
export_limit(H, 6) if home(H, "p1").
"""
# The client's log does not name its devices, so their values differ.
HEALTHY = (5000, 1500, 0)


def story(poletop):
    homes = {"h1": {"aggregator": "{aggregator}"}, "h2": {"aggregator": "{aggregator}", "controller": "p1", "gateway": "far"}}
    cluster = Utility(poletop, homes, far=["s4", "p1"])
    cluster.deploy(PROGRAM)
    cluster.serve_clients()
    client = Py20305(cluster, "aggregator", ["h1", "h2"])
    needs(lambda: {5000, 6000} <= {watts for _, watts in client.limits()}, "the limits", 30)

    def healthy():
        return [watts for _, watts in client.limits() if watts in HEALTHY][-1]

    if not WITHOUT:
        cluster.kill("s4", "p1")
    cluster.stop("server")
    cluster.serve_clients()
    time.sleep(5)
    began = time.time()
    cluster.run("stop --timeout 1s")
    has_stopped = until(lambda: healthy() == 0, 65, 0.5)
    print("seconds from the stop, and watts:", client.show(began))
    print(cluster.run("overrides stop").said)
    if not has_stopped:
        yield f"65 s after the stop, which is six polls, the home in the healthy area has {healthy()} W"


main(story)
