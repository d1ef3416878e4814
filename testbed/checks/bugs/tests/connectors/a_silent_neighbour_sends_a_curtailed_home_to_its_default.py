"""Two homes on a feeder are curtailed to 0.5 kW by the voltage at the first, under the shortest lease that the compiler accepts for their
poll (24 s for 10 s, as 132 s is for 60 s). Another team's program sets their `limit`. Then the second home, whose reading is `optional`, stops posting.
Nothing else fails. For the last half lease of that reading's life its date stands still, so the scope's leases are not renewed, though they never run out.
The server gives up a lease that has less than a poll and a half left if another output's is healthy. So the first home, which polls on time, is
told to go from 0.5 kW to the fail-safe of 1.5 kW for a whole poll, amid an over-voltage, while `watch` shows 0.5 by a rule throughout.

Right: a lease that the compiler accepts leaves no gap, and the home keeps 0.5 kW.
With --without, the second home goes on posting.
"""

import time

from common import Client, Utility
from rig.story import WITHOUT, background, main, needs

PROGRAM = """lease 24 s.
table  home(id; controller)           at controller.
input  voltage(home; pu: 0.7..1.3)    at home optional fresh 54 s.
output export_limit(home; kw: number) at home take min stop 0.
failsafe export_limit(H, 1.5) if home(H, _).
peak(C, max V) if home(H, C), voltage(H, V).
export_limit(H, 5)   if home(H, C), peak(C, _).
export_limit(H, 0.5) if home(H, C), peak(C, V), V > 1.05.
"""
OTHER = """program sizes.
lease 24 s.
table  home(id; controller)    at controller.
output limit(home; kw: number) at home take min.
failsafe limit(H, 3) if home(H, _).
limit(H, 7) if home(H, _).
"""


def story(poletop):
    cluster = Utility(poletop, {"h1": {}, "h2": {}})
    cluster.deploy(PROGRAM)
    cluster.deploy(OTHER, "")
    cluster.serve_clients()
    first, second, posting = Client(cluster, "h1"), Client(cluster, "h2"), [True]

    def post():
        while True:
            first.post(29, 260)
            if posting[0]:
                second.post(29, 240)
            time.sleep(10)

    background(post)
    needs(lambda: first.polled() == 500, "the cut", gap=1)
    time.sleep(11)
    posting[0], began, seen = WITHOUT, time.time(), []
    # Each poll stands for a home whose ten seconds fall just then.
    while time.time() < began + 55:
        needs(first.poll, "a poll", 5)
        if first.watts() != 500:
            seen.append((round(time.time() - began), first.watts(), cluster.rows("export_limit")["h1"]))
        time.sleep(1)
    if seen:
        yield f"{len(seen)} polls gave the default's value in place of the cut (second, watts, what `watch` showed): {seen}"


main(story)
