"""Under `lease 60 s`, bus b1's `optional` meter (`fresh 11 min`) shows an over-voltage. Its feeder is cut to 3 kW at once, and by a timer to 0. b1's link drops
for 8 s, which such a lease is there to ride out. Nothing else happens.

Right: a gateway counts as dead only once no host has heard it for as long as a reading may last. i0 stays cut, or fails safe.
Wrong: where a timer reads another gateway's sensor, frames are given up by the usual lease of 2 s, and the gateway is then dead too.
The feeder has full power by rule during the over-voltage. The manual says only that such a timer saves no traffic.

--without: the program has no timer.
"""

from time import sleep

from common import Grid, program
from rig.story import WITHOUT, main, now

RULES = f"""input voltage(bus; pu: number) at bus optional fresh 11 min.
failsafe limit(I, 2) if inverter(I, _, _).
high(F) if voltage(B, V), bus(B, F, _), V > 1.05.
hot(I) if inverter(I, B, _), bus(B, F, _), high(F).
limit(I, R) if inverter(I, _, R).
limit(I, 3) if hot(I).
limit(I, 0) if hot(I){"" if WITHOUT else " for 3 s"}.
"""


def story(poletop):
    cluster = Grid(poletop, feeders=(1, 1, 1))
    cluster.deployed("main", program("lease 60 s.", RULES))
    cluster.await_limits(10, 10, 10)
    cluster.volts(1, 1.1)
    cluster.await_limits(0, 0, 0)
    sleep(3)
    began = now()
    cluster.isolate(["bus/b1"])
    sleep(8)
    cluster.network.heal()
    sleep(2)
    print(trail := cluster.trail(0, began))
    if any(value > 3 for _, value, _ in trail):
        yield f"with b1 at 1.1 pu throughout, and out of reach for 8 s of a lease of 60, i0 was written {trail}"


main(story)
