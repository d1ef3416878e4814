"""A program reads an optional schedule, and none has been saved yet. An inverter is moved off a dead gateway, and so is held.
Each fact on its new feeder then takes 3 s, and one that is slow on its way fails the healthy inverters safe.

`--without` first saves one row, for next week.
"""

from itertools import pairwise
from time import sleep

from rig.cluster import Cluster
from rig.equipment import Bus
from rig.grids.capped import span, trust_clocks
from rig.story import WITHOUT, main, needs, now, time_until, write

PROGRAM = """table feeder(id; controller) at controller.
table bus(id; feeder, controller) at controller.
table inverter(id; bus) at bus.
input voltage(bus; pu: number) at bus.
fact cap(inverter; kw: number) at inverter.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
peak(F, max V) if voltage(B, V), bus(B, F, _).
limit(I, 100) if inverter(I, B), bus(B, F, _), peak(F, V), V < 1.1.
limit(I, K) if cap(I, K).
schedule outage(inverter; kw: 0..1000) at inverter optional.
limit(I, K) if outage(I, K).
"""


def story(poletop):
    cluster = Cluster(poletop)
    cluster.init(
        feeder=["id,controller", "f1,s1", "f2,s2"],
        bus=["id,feeder,controller", "a,f1,p1", "b,f1,p2", "c,f1,p2", "d,f2,p2"],
        inverter=["id,bus", "ia,a", "ib,b", "id,d"],
    )
    trust_clocks(cluster, *(f"bus/{it}" for it in "abcd"))
    cluster.start(*cluster.controllers, *(f"bus/{it}" for it in "abcd"))
    for bus in "abcd":
        Bus(cluster, f"bus/{bus}", [f"inverter/i{bus}"])
    record = cluster.record
    cluster.deploy(PROGRAM)
    if WITHOUT:
        write("rows.csv", "inverter,from,until,kw", f"ia,{span(168, 169)},0")
        cluster.must("schedule outage --from rows.csv")
    needs(lambda: record.computed("inverter/ia") == record.computed("inverter/ib") == 100, "control")
    cluster.kill("bus/d")
    cluster.must("grid put inverter id=id bus=a")
    sleep(3)

    def put(*caps):
        sleep(4)
        began = now()
        for kw in caps:
            cluster.must(f"put cap inverter=ia kw={kw}")
        took = time_until(lambda: record.computed("inverter/ia") == caps[-1], 10) or 10
        sleep(0.5)
        writes = [it for it in record.of("inverter/ib") if it["at"] > began]
        return took, sum(b["at"] - a["at"] for a, b in pairwise(writes) if a["source"] != "rule")

    trials = {"one fact": put(90), "three in a row": put(89, 88, 87)}
    cluster.kill("p1", "p2")
    trials |= {"one fact, with the poles down": put(80), "three in a row, with the poles down": put(79, 78, 77)}
    print(trials)
    for what, (took, failsafe_s) in trials.items():
        if failsafe_s or what == "one fact" and took > 1:
            yield f"{what}: in force after {took:.1f} s, and the other inverter failed safe for {failsafe_s:.2f} s"


main(story)
