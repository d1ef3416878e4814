"""An operator's order stops an inverter after a notice of 3 s: `limit(I, 0) if ordered(I) for 3 s`.

The bus b0 has two inverters, on a feeder of forty. The first order works. The second never does, and it also
releases the first inverter. With `--without` b0 has a third inverter, which is never ordered.
"""

from time import sleep

from rig.grids.metered import Metered
from rig.story import WITHOUT, Void, main, needs, now, until

PROGRAM = """
table  feeder(id; controller)              at controller.
table  bus(id; feeder, controller)         at controller.
table  inverter(id; bus, rated_kw: number) at bus.
fact   ordered(inverter)                   at inverter.
input  voltage(bus; pu: number)            at bus.
output limit(inverter; kw: number)         at inverter take min.
failsafe limit(I, 1) if inverter(I, _, _).

peak(F, max V)      if voltage(B, V), bus(B, F, _).
limit(I, Rated)     if inverter(I, _, Rated).
limit(I, Rated / 2) if inverter(I, B, Rated), bus(B, F, _), peak(F, V), V > 1.05.
limit(I, 0)         if ordered(I) for 3 s.
"""


def story(poletop):
    buses = {f"i{n}": "b0" if n < (2 if not WITHOUT else 3) else "b1" for n in range(40)}
    cluster = Metered(
        poletop,
        feeder=["id,controller", "f,p1"],
        bus=["id,feeder,controller", "b0,f,p1", "b1,f,p2"],
        inverter=["id,bus,rated_kw", *(f"{it},{bus},5" for it, bus in buses.items())],
    )
    cluster.readings = {(f"bus/{bus}", "voltage"): {"pu": 1.0} for bus in ("b0", "b1")}
    cluster.up(
        {f"bus/{bus}": [f"bus/{bus}", *(f"inverter/{it}" for it in buses if buses[it] == bus)] for bus in ("b0", "b1")}
    )
    cluster.deploy(PROGRAM)

    def limit(name):
        return cluster.record.held(f"inverter/{name}", "limit")

    needs(lambda: limit("i0") == 5 == limit("i1"), "the inverters at their ratings")
    sleep(2)
    cluster.must("put ordered inverter=i0")
    since = now()
    until(lambda: limit("i0") == 0, 20)
    print(f"i0 is ordered, and {now() - since:.1f} s later its limit is {limit('i0')}")
    wrong = [] if limit("i0") == 0 else ["i0 was not stopped in 20 s"]

    sleep(3)
    cluster.must("put ordered inverter=i1")
    since = now()
    sleep(20)
    if limit("i1") != 0:
        wrong.append(f"20 s after its order, i1 has the limit {limit('i1')}")
    wrong += [
        f"i0, which is still ordered, was given {it['value']} ({it['source']}) {it['at'] - since:.1f} s after i1's order"
        for it in cluster.record.of("inverter/i0", "limit")
        if it["at"] > since and it["value"] != 0
    ]
    if cluster.dead():
        raise Void(f"these have stopped: {cluster.dead()}")
    print(*cluster.must("watch ordered_for_3 --once").splitlines()[:4], sep="\n")
    return wrong


main(story)
