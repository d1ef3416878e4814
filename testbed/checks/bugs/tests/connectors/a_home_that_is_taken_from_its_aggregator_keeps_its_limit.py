"""An aggregator, py20305, speaks for two homes. An operator shuts it out of one in the documented way, by emptying that row's `aggregator`.
The aggregator is answered 404 for that home, drops its program with the control and the default, and leaves its equipment at 6 kW, beyond its lease and for good.
A client that is shut out of ALL its homes is hung up on instead, and goes to its default.

Right: the home goes to its default of 2.5 kW by the end of its lease.
With --without, both homes are taken from it.
"""

import time

from common import Py20305, Utility
from rig.story import WITHOUT, main, needs, until

PROGRAM = """lease 24 s.
table  home(id; controller)           at controller.
output export_limit(home; kw: number) at home take min stop 0.
failsafe export_limit(H, 1.5) if home(H, "s1").
failsafe export_limit(H, 2.5) if home(H, "s2").
export_limit(H, 5) if home(H, "s1").
export_limit(H, 6) if home(H, "s2").
"""


def story(poletop):
    homes = {"h1": {"aggregator": "{aggregator}"}, "h2": {"aggregator": "{aggregator}", "controller": "s2", "gateway": "others"}}
    cluster = Utility(poletop, homes)
    cluster.deploy(PROGRAM)
    cluster.serve_clients()
    client = Py20305(cluster, "aggregator", ["h1", "h2"])
    needs(lambda: {5000, 6000} <= {watts for _, watts in client.limits()}, "the limits", 30)
    began = time.time()
    for home in ["h2", "h1"] if WITHOUT else ["h2"]:
        cluster.must(f"grid put home id={home} aggregator= --yes")
    # The client's log does not name its devices, so their values differ.
    is_safe = until(lambda: any(at > began and watts == 2500 for at, watts in client.limits()), 70, 0.5)
    print("seconds from the change, and watts:", client.show(began))
    if not is_safe:
        yield "70 s on, under a lease of 24 s, the home has not gone to its default"


main(story)
