"""A slow meter (`fresh 11 min`) is wired to two gateways. Its report of 1.0 pu reaches both, and its next, of 1.1 pu, only b0's. It is moved
to b1, and the feeder rightly fails safe. Then b1's gateway restarts, and its driver sends its last report again, as the manual asks.

Right: no output goes back to an older report (Q19).
Wrong: the new start has forgotten the move, and every inverter gets full power by rule.

--without: the gateway does not restart.
"""

import socket
from time import sleep

from common import Grid, program
from rig.equipment import send
from rig.story import WITHOUT, main, needs, now

RULES = """table meter(id; bus) at bus.
input volts(meter; pu: number) at meter fresh 11 min.
failsafe limit(I, 2) if inverter(I, _, _).
peak(F, max V) if volts(M, V), meter(M, B), bus(B, F, _).
limit(I, R) if inverter(I, B, R), bus(B, F, _), peak(F, V), V <= 1.05.
limit(I, 0) if inverter(I, B, _), bus(B, F, _), peak(F, V), V > 1.05.
"""


def story(poletop):
    cluster = Grid(poletop, links="direct", feeders=(1, 1, 1), meter=["id,bus", "m,b0"])
    links = []

    def report(gateway, taken, pu):
        links.append(link := socket.socket(socket.AF_UNIX))
        needs(lambda: link.connect_ex(cluster.socket(gateway)) == 0, "the socket")
        send(link, type="offer", devices=["meter/m"])
        send(link, type="readings", taken=taken, readings=[{"device": "meter/m", "input": "volts", "values": {"pu": pu}}])

    cluster.deployed("main", program("", RULES))
    report("bus/b0", first := now(), 1.0)
    report("bus/b1", first, 1.0)
    cluster.await_limits(10, 10, 10)
    sleep(2)
    report("bus/b0", now(), 1.1)
    cluster.await_limits(0, 0, 0)
    sleep(2)
    began = now()
    cluster.must("grid put meter id=m bus=b1 --timeout 60s")
    sleep(4)
    if not WITHOUT:
        cluster.kill("bus/b1")
        cluster.start("bus/b1")
    report("bus/b1", first, 1.0)
    sleep(8)
    print(trail := cluster.trail(2, began))
    return any(value > 2 for _, value, _ in trail) and f"the meter's newest report is 1.1 pu, and i2 was written {trail}"


main(story)
