"""docs/schedules.md says to get rows in place ahead of a new program so: store it as the shadow, save the rows, and then promote it.
A shadow sets nothing. But the IEEE 2030.5 server publishes every timetable in a gateway's booklet that has a column named like an
output, whichever program declares it. So the rows of a program that is only a shadow cut a real home to 0 W, where the program in force gives 5 kW.

Right: no control has a value of the shadow's schedule until it is promoted.
With --without, the shadow is stored and no rows are saved.
"""

import time

from common import Client, Utility
from rig.story import WITHOUT, main, needs, write

PROGRAM = """lease 60 s.
table  home(id; controller)           at controller.
output export_limit(home; kw: number) at home take min stop 0.
failsafe export_limit(H, 1.5) if home(H, _).
export_limit(H, 5) if home(H, _).
"""
SHADOW = PROGRAM + """schedule envelope(home; export_limit: number) at home optional.
export_limit(H, Kw) if envelope(H, Kw).
"""


def story(poletop):
    cluster = Utility(poletop, {"h1": {}})
    cluster.deploy(PROGRAM)
    cluster.serve_clients()
    client = Client(cluster, "h1")
    needs(lambda: client.polled() == 5000, "the limit", gap=1)
    write("shadow.rules", SHADOW)
    cluster.must("deploy --shadow shadow.rules")
    start = int(time.time()) + 12
    if not WITHOUT:
        print(cluster.save_rows("envelope", "export_limit", [("h1", start, start + 600, 0)]))
    time.sleep(start - 3 - time.time())
    needs(client.poll, "a poll")
    print("the last poll before the row:", client.show())
    time.sleep(5)
    print("watch:", cluster.rows("export_limit"))
    if client.watts() != 5000:
        yield f"a row that only the shadow declares holds the home at {client.watts()} W, where the program in force gives 5000"


main(story)
