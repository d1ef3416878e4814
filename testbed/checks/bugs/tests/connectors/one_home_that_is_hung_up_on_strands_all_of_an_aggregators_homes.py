"""An aggregator, the real client py20305, subscribes for a home in a healthy area. A second area's controllers are down.
An operator adds a home there, for the same aggregator. Its setpoints cannot be learned, so each request for them is hung up on.
The client is notified that its list of devices has changed, forgets what it knew, and discovers it all again. The hang-up ends that.
It then has no program for the healthy home, and leaves that at 5 kW, beyond its lease and through a stop.

Right: a dark area costs a home in a healthy one nothing, and the stop reaches it.
With --without, the second area's controllers stay up.
"""

import time

from common import Py20305, Utility
from rig.story import WITHOUT, main, needs, until

PROGRAM = """lease 24 s.
table  home(id; controller)           at controller.
output export_limit(home; kw: number) at home take min stop 0.
failsafe export_limit(H, 1.5) if home(H, "s1").
failsafe export_limit(H, 2.5) if home(H, "p1").
export_limit(H, 5) if home(H, "s1").
export_limit(H, 6) if home(H, "p1").
"""
SUBSCRIPTION = {"enabled": True, "notification_host": "127.0.0.1", "notification_external_host": "127.0.0.1"}


def story(poletop):
    cluster = Utility(poletop, {"h1": {"aggregator": "{aggregator}"}, "h2": {"controller": "p1", "gateway": "far"}}, far=["s4", "p1"])
    aggregator, spare = cluster.lfdis["aggregator"], cluster.lfdis["spare"]
    cluster.settle('registration = "out-of-band"', f'notify.{aggregator} = "https://127.0.0.1:10443"')
    cluster.deploy(PROGRAM)
    # The one that registered last is first on the list.
    cluster.must(f"put sep2_registered lfdi={spare} unix_s=1000 category=0 --no-wait")
    cluster.serve_clients()
    client = Py20305(cluster, "aggregator", ["h1"], subscription=SUBSCRIPTION)
    needs(lambda: client.watts() == 5000, "the limit", 30)
    time.sleep(3)
    if not WITHOUT:
        cluster.kill("s4", "p1")
    began = time.time()
    cluster.must(f"grid put home id=h3 controller=p1 gateway=far sep2={spare} aggregator={aggregator} poll_s=10 clock_error_s=1 --yes")
    time.sleep(20)
    cluster.run("stop --timeout 1s")
    has_stopped = until(lambda: client.watts() == 0, 40, 0.5)
    print("seconds from the new home, and watts:", client.show(began))
    print(*(line[:200] for line in cluster.log(client.name).splitlines() if "ediscovery" in line), sep="\n")
    if not has_stopped:
        yield f"40 s after the stop, under a lease of 24 s, the home in the healthy area has {client.watts()} W"


main(story)
