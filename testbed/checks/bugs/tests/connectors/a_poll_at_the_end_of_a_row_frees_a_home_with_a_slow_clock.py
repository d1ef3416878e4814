"""No fault. A home with no lease has adjoining rows of 0 and 0.1 kW, under a fail-safe of 1.5 kW. Its clock is 4 s slow, and may be 5.
It polls just after the first row has ended by the server's clock. That control is off the list, which by the standard cancels it.
The second has yet to begin by its own clock, so it exports 1.5 kW in between. The clock of py20305 is slow by up to a second.

Right: it has one row or the other throughout.
With --without, it polls before the first row ends.
"""

import time

from common import Client, Utility
from rig.story import WITHOUT, main, needs

PROGRAM = """lease 5 min.
table    home(id; controller)                 at controller.
input    voltage(home; pu: number)            at home optional fresh 30 min.
output   export_limit(home; kw: number)       at home take min stop 0.
schedule envelope(home; export_limit: number) at home optional.
failsafe export_limit(H, 1.5) if home(H, _).
export_limit(H, Kw) if envelope(H, Kw), voltage(H, _).
"""
SLOW_S = 4


def story(poletop):
    cluster = Utility(poletop, {"h1": {"poll_s": 60, "clock_error_s": 5}})
    cluster.deploy(PROGRAM)
    cluster.serve_clients()
    client, edge = Client(cluster, "h1"), int(time.time()) + 12
    cluster.save_rows("envelope", "export_limit", [("h1", edge - 300, edge, 0), ("h1", edge, edge + 300, 0.1)])
    needs(lambda: client.polled() == 0, "the first row", 10, 1)
    time.sleep(max(0, edge + (-1.5 if WITHOUT else 0.5) - time.time()))
    needs(client.poll, "a poll")
    own_time = time.time() - SLOW_S
    print(client.show())
    if (watts := client.watts(at=own_time)) > 100:
        yield f"between rows of 0 and 100 W, the home has {watts} W for {edge - own_time:.1f} s"


main(story)
