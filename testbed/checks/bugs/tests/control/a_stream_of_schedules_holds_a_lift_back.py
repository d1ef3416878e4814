"""Meters measure once a second, and a schedule gets new rows about twice a second. Meanwhile a stop is lifted, and then
a gateway restarts. Each output waits for a value on readings that are all younger than its gateway's rows, and those
are replaced again first. So it stays at 0, or at its fail-safe, for as long as the saves go on.

--without: the saves end before the lift.
"""

import threading
import time

from rig.grids.capped import span
from rig.grids.network import Network
from rig.story import WITHOUT, background, main, needs, until, write

PROGRAM = """table bus(id; controller) at controller.
input voltage(bus; pu: number) at bus.
schedule envelope(bus; kw: 0..100) at bus.
output limit(bus; kw: number) at bus take min.
failsafe limit(B, 3) if bus(B, _).
peak(max V) if voltage(_, V).
limit(B, K) if envelope(B, K), peak(V), V < 1.05.
"""
NAMES = [f"b{n}" for n in range(8)]
WATCHED_S = 15


def story(poletop):
    cluster = Network(poletop, {f"s{n}": "a,substation" for n in range(3)} | {"p0": "a,pole"}, "standard")
    buses, record, over = [f"bus/{it}" for it in NAMES], cluster.record, threading.Event()

    def allow(kw):
        write("rows.csv", "bus,from,until,kw", *(f"{it},{span(-1, 1)},{kw}" for it in NAMES))
        cluster.must("schedule envelope --from rows.csv --no-wait")

    def save_rows():
        kw = 8
        while not over.wait(0.3):
            allow(kw := kw + 1 / 8)

    def unserved():
        until(lambda: all(record.computed(it) for it in buses), WATCHED_S)
        return {it: record.state(it) for it in buses if not record.computed(it)}

    cluster.init(bus=["id,controller", *(f"{it},p0" for it in NAMES)])
    cluster.start(*cluster.controllers, *buses)
    for bus in buses:
        cluster.equip(bus, [bus], lambda bus=bus: {(bus, "voltage"): {"pu": 1.0}}, period=1)
    cluster.deploy(PROGRAM)
    allow(8)
    needs(lambda: all(record.computed(it) for it in buses), "control")
    background(save_rows)
    cluster.must("stop --reason order")
    needs(lambda: all(record.held(it) == 0 for it in buses), "the stop")
    if WITHOUT:
        over.set()
    time.sleep(2)
    cluster.show("lift stop")
    if left := unserved():
        yield f"{WATCHED_S} s after the lift: {left}"
    cluster.stop(buses[0])
    cluster.start(buses[0])
    time.sleep(3)
    if left := unserved():
        yield f"{WATCHED_S + 3} s after a restart: {left}"
    over.set()
    needs(lambda: not unserved(), "control once the saves have ended", 1)


main(story)
