"""One gateway of a feeder has a meter that measures once a second, and its reading is `optional`. That gateway is
restarted cleanly, as for an upgrade. Every other gateway of the feeder loses its leases, even of an output that
reads only its own bus.

--without: the gateway stays down for 3 s, so that it has been given up before it is back. Its death alone costs
nothing.

--quick: that meter measures every 200 ms, like the rest. It then shows more seldom.

--kill: SIGKILL in place of SIGTERM.
"""

import itertools
import random
import signal
import sys
import time

from rig.grids.network import Network
from rig.story import WITHOUT, Void, main, needs, now

PROGRAM = """table feeder(id; controller) at controller.
table bus(id; feeder, controller) at controller.
input power(bus; kw: number) at bus optional.
output share(bus; kw: number) at bus.
output own(bus; kw: number) at bus.
failsafe share(B, -1) if bus(B, _, _).
failsafe own(B, -1) if bus(B, _, _).
total(F, sum P) if power(B, P), bus(B, F, _).
share(B, 100 - T) if bus(B, F, _), total(F, T).
own(B, P) if power(B, P).
"""


def story(poletop):
    cluster = Network(
        poletop, {f"s{n}": "a,substation" for n in range(3)} | {f"p{n}": "a,pole" for n in range(3)}, "clean"
    )
    restarted, *others = buses = [f"bus/b{n}" for n in range(6)]
    cluster.init(
        feeder=["id,controller", "f,p0"], bus=["id,feeder,controller", *(f"b{n},f,p{n % 3}" for n in range(6))]
    )
    cluster.start(*cluster.controllers, *buses)
    for bus in buses:
        period = 1 if bus == restarted and "--quick" not in sys.argv else 0.2
        cluster.equip(bus, [bus], lambda bus=bus: {(bus, "power"): {"kw": 10}}, period, at_once=True)
    cluster.deploy(PROGRAM)
    failed = 0
    for trial in range(16):
        needs(lambda: all(cluster.record.state(bus, "share") == (40, "rule") for bus in buses), "control")
        time.sleep(random.uniform(2, 3))
        began = now()
        cluster.kill(restarted, how=signal.SIGKILL if "--kill" in sys.argv else signal.SIGTERM)
        time.sleep(3 if WITHOUT else 0.5)
        cluster.start(restarted)
        time.sleep(4)
        if cluster.lateness(began, now()) > 0.1:
            continue
        spells = []
        for bus in others:
            writes = [it for it in cluster.record.of(bus, "own") if it["at"] > began]
            spells += [
                (bus, round(b["at"] - a["at"], 2)) for a, b in itertools.pairwise(writes) if a["source"] != "rule"
            ]
        print(f"restart {trial + 1}: seconds for which `own` was in fail-safe at the others:", spells or "none")
        failed += bool(spells)
    if any(process.poll() is not None for process in cluster.processes.values()):
        raise Void("a node has ended")
    print(f"{failed} of 16 restarts failed other gateways safe")
    return failed >= 2


main(story)
