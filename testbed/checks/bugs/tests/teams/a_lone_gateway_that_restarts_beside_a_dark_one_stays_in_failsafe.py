"""Under `lease 3 min`, every limit goes by the highest `optional` voltage of the grid. b0's gateway is out of reach. b2's gateway, which is the
only one of its site, then restarts. It cannot be sent an answer that it can date, so its inverter stays at its fail-safe.

Right: it is under control again within seconds.
--without: b0's gateway is in reach.
"""

from time import sleep

from common import Grid, program
from rig.story import WITHOUT, main, now, until

RULES = """input voltage(bus; pu: number) at bus optional.
failsafe limit(I, 2) if inverter(I, _, _).
peak(max V) if voltage(_, V).
limit(I, R) if inverter(I, _, R), peak(V), V <= 1.05.
limit(I, 0) if inverter(I, _, _), peak(V), V > 1.05.
"""


def story(poletop):
    cluster = Grid(poletop, links="direct")
    cluster.deployed("main", program("lease 3 min.", RULES))
    cluster.await_limits(10, 10, 10)
    sleep(3)
    if not WITHOUT:
        cluster.isolate(["bus/b0"])
    sleep(3)
    cluster.kill("bus/b2")
    cluster.start("bus/b2")
    began = now()
    if not until(lambda: any(source == "rule" for *_, source in cluster.trail(2, began)), 20):
        yield f"20 s after its gateway restarted, i2 has had no value by rule: {cluster.trail(2, began)}"


main(story)
