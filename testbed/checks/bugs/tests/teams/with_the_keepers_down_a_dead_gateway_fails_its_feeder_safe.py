"""Under the usual lease, an area's three substation controllers are down. They are the keepers. Both of its poles run, and hear each other and the gateways.
One gateway, whose voltage is `optional`, then dies. Later a healthy bus has an over-voltage for a while, which is to cut its feeder and open a switch.

Right: control goes on while every keeper is down, and the rules do without a dead gateway. The switch opens, and the cut ends with the over-voltage.
Wrong: two hosts of four are not most, so the gateway is never taken for dead. The switch gets no command, and the feeder stays at its fail-safe
until a substation controller or the gateway is back.

--without: the substation controllers run.
"""

from time import sleep

from common import Grid, program
from rig.story import WITHOUT, main, now, until

RULES = """input voltage(bus; pu: number) at bus optional.
output close(inverter; on: 0..1) at inverter hold.
failsafe limit(I, 2) if inverter(I, _, _).
high(F) if voltage(B, V), bus(B, F, _), V > 1.05.
hot(I) if inverter(I, B, _), bus(B, F, _), high(F).
close(I, 0) if hot(I).
limit(I, R) if inverter(I, _, R).
limit(I, 3) if hot(I).
"""


def story(poletop):
    cluster = Grid(poletop, feeders=(1, 1, 1))
    cluster.deployed("main", program("", RULES))
    cluster.await_limits(10, 10, 10)
    sleep(2)
    if not WITHOUT:
        cluster.kill(*cluster.keepers)
    sleep(3)
    cluster.kill("bus/b1")
    sleep(5)
    began = now()
    cluster.volts(0, 1.1)
    if not until(lambda: cluster.record.value("inverter/i0", "close") == 0, 8):
        yield "8 s at 1.1 pu have not opened the switch"
    sleep(1)
    cluster.volts(0, 1.0)
    sleep(1)
    if not until(lambda: cluster.limits()[0] == 10, 10):
        yield f"11 s after the over-voltage, i0 has {cluster.record.state('inverter/i0')}"
    print(cluster.trail(0, began))


main(story)
