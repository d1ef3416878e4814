"""While the historian is down, `grid put` moves an inverter to another feeder, and a later one moves it back. All that it produced
in between is missing from the history. If the later one is of any other row (`--other`), that energy is booked to the old feeder.

`--without` deploys the same program again between the two, so that the keepers list both.
"""

import sys
import time

from rig.cluster import Cluster
from rig.equipment import Equipment
from rig.story import WITHOUT, main, needs, stamp

PROGRAM = """table feeder(id; controller) at controller.
table bus(id; feeder, controller) at controller.
table inverter(id; bus, rated_kw: number) at bus.
input power(inverter; kw: number) at inverter.
output limit(inverter; kw: number) at inverter.
failsafe limit(I, 1) if inverter(I, _, _).
limit(I, R) if inverter(I, _, R), power(I, _).
"""


def story(poletop):
    cluster, at = Cluster(poletop), {"i1": "a", "i2": "a", "i3": "b"}
    cluster.init(
        feeder=["id,controller", "f1,s1", "f2,s2"],
        bus=["id,feeder,controller", "a,f1,p1", "b,f2,p2"],
        inverter=["id,bus,rated_kw", *(f"{it},{bus},100" for it, bus in at.items())],
    )
    cluster.start(*cluster.controllers, "bus/a", "bus/b")
    for bus in "ab":

        def measure(bus=bus):
            return {(f"inverter/{it}", "power"): {"kw": 36} for it in at if at[it] == bus}

        Equipment(cluster, f"bus/{bus}", [f"inverter/{it}" for it in at], measure)

    def move(bus):
        at["i1"] = bus
        cluster.must(f"grid put inverter id=i1 bus={bus}")
        record = cluster.record
        needs(lambda: record.computed("inverter/i1") and record.last("inverter/i1")["gateway"] == f"bus/{bus}", "the move")

    cluster.deploy(PROGRAM)
    cluster.historian()
    time.sleep(10)
    cluster.stop("historian")
    move("b")
    if WITHOUT:
        cluster.deploy(PROGRAM, "")
    time.sleep(10)
    then = stamp(time.time())
    time.sleep(10)
    cluster.must("grid put inverter id=i3 rated_kw=90") if "--other" in sys.argv else move("a")
    cluster.historian()
    time.sleep(12)
    cluster.show(f"why i1 --at {then}")
    cluster.show("report --by customer")
    needs(lambda: not cluster.ask(f"why i3 --at {then}")["is_gap"], "the same gateway's other inverter in the history", 5)
    past = cluster.ask(f"why i1 --at {then}")
    if past["is_gap"]:
        yield "the 20 s that i1 spent on f2 are lost, though its gateway's minutes were fetched"
    elif past["measured"][0]["feeder"] == "f1":
        yield "the 20 s that i1 spent on f2 are booked to f1"


main(story)
