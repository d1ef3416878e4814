"""An aggregator, the real client py20305, speaks for one home in a healthy area, and 30 in an area whose controllers are down.
The server crashes, the stop is given, and the server starts again with its own disk, which lacks nothing that it answered.
Since the keepers have a later change, it doubts that disk, and hangs up on each request for a home in the dark area.
The aggregator tries each three times, with pauses, before it acts on any. So the healthy home goes on exporting under the stop.

Right: a dark area costs a home in a healthy one nothing, and the stop reaches it at its next poll.
With --without, the server is stopped cleanly.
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
DARK = 30


def story(poletop):
    homes = {f"h{n}": {"aggregator": "{aggregator}", "controller": "p1", "gateway": "far"} for n in range(1, DARK + 1)}
    homes["h0"] = {"aggregator": "{aggregator}"}
    cluster = Utility(poletop, homes, far=["s4", "p1"])
    cluster.deploy(PROGRAM)
    cluster.serve_clients()
    client = Py20305(cluster, "aggregator", list(homes))
    needs(lambda: {5000, 6000} <= {watts for _, watts in client.limits()}, "the limits", 30)

    def healthy():
        return [watts for _, watts in client.limits() if watts in HEALTHY][-1]

    cluster.kill("s4", "p1")
    (cluster.stop if WITHOUT else cluster.kill)("server")
    cluster.run("stop --timeout 1s")
    cluster.serve_clients()
    began = time.time()
    has_stopped = until(lambda: healthy() == 0, 50, 0.5)
    print("seconds from the restart, and watts:", [it for it in client.show(began) if it[1] in HEALTHY])
    print(cluster.log(client.name).count("Server disconnected"), "hang-ups")
    if not has_stopped:
        yield f"50 s after the server is back, which is five polls, the home in the healthy area has {healthy()} W under the stop"


main(story)
