"""An `optional` slow meter (`fresh 11 min`) reports 1.1 pu at bus b0's gateway, and the feeder is cut. b1's gateway restarts, and its driver gives it that same
report with its true time, as docs/time.md asks. The meter, which has never been b1's, is then moved there.

Right: its report is fresh and its newest, so the inverters stay cut, or fail safe.
Wrong: the gateway discards the report as older than its start, and calls the meter absent. Every inverter gets full power by rule until the meter next reports.

--without: the gateway does not restart.
"""

import socket
from time import sleep

from common import Grid, program
from rig.equipment import send
from rig.story import WITHOUT, main, needs, now

RULES = """table meter(id; bus) at bus.
input volts(meter; pu: number) at meter optional fresh 11 min.
failsafe limit(I, 2) if inverter(I, _, _).
high(F) if volts(M, V), meter(M, B), bus(B, F, _), V > 1.05.
limit(I, R) if inverter(I, _, R).
limit(I, 0) if inverter(I, B, _), bus(B, F, _), high(F).
"""


def story(poletop):
    cluster = Grid(poletop, feeders=(1, 1, 1), meter=["id,bus", "m,b0"])
    links = []

    def report(gateway, taken, pu):
        links.append(link := socket.socket(socket.AF_UNIX))
        needs(lambda: link.connect_ex(cluster.socket(gateway)) == 0, "the socket")
        send(link, type="offer", devices=["meter/m"])
        send(
            link, type="readings", taken=taken, readings=[{"device": "meter/m", "input": "volts", "values": {"pu": pu}}]
        )

    cluster.deployed("main", program("", RULES))
    cluster.await_limits(10, 10, 10)
    report("bus/b0", first := now(), 1.1)
    cluster.await_limits(0, 0, 0)
    began = now()
    if not WITHOUT:
        cluster.stop("bus/b1")
    cluster.start("bus/b1")
    report("bus/b1", first, 1.1)
    sleep(4)
    cluster.must("grid put meter id=m bus=b1")
    sleep(8)
    print(trail := cluster.trail(2, began))
    return any(value > 2 for _, value, _ in trail) and f"the meter's only report is 1.1 pu, and i2 was written {trail}"


main(story)
