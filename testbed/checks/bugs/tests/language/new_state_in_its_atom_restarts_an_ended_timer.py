"""A timer has ended and holds two inverters at 0. The voltage stays high throughout, and the timer's atom always holds.

First a deploy adds a state to the atom. Later `grid put` adds an inverter, whose copy of that state is in a feeder's
`min`. Each lifts a cut for the timer's whole length. With `--without` the first program already declares the state,
as `optional`.
"""

from time import sleep

from rig.grids.metered import Metered
from rig.story import WITHOUT, Void, main, needs, now

HEAD = """
table  feeder(id; controller)              at controller.
table  bus(id; feeder, controller)         at controller.
table  inverter(id; bus, rated_kw: number) at bus.
input  voltage(bus; pu: number)            at bus.
output limit(inverter; kw: number)         at inverter take min.
failsafe limit(I, 1) if inverter(I, _, _).
limit(I, Rated) if inverter(I, _, Rated).
limit(I, 0)     if hot(I) for 6 s.
"""
PLAIN = "hot(I) if inverter(I, B, _), voltage(B, V), V > 1.05.\n"
OWN = "hot(I) if inverter(I, B, _), voltage(B, V), V > 1.05, armed(I, 1).\n"
SHARED = """
ready(F, min X) if armed(I, X), inverter(I, B, _), bus(B, F, _).
hot(I)          if inverter(I, B, _), voltage(B, V), V > 1.05, bus(B, F, _), ready(F, 1).
"""


def story(poletop):
    state = f"state armed(inverter; x: 0..1 starts 1) at inverter{'' if not WITHOUT else ' optional'}.\n"
    cluster = Metered(
        poletop,
        feeder=["id,controller", "f,p1"],
        bus=["id,feeder,controller", "b0,f,p1", "b1,f,p2"],
        inverter=["id,bus,rated_kw", "i0,b0,5", "i1,b1,5"],
    )
    cluster.readings = {(f"bus/{bus}", "voltage"): {"pu": 1.08} for bus in ("b0", "b1")}
    cluster.up({"bus/b0": ["bus/b0", "inverter/i0"], "bus/b1": ["bus/b1", "inverter/i1", "inverter/i2"]})
    cluster.deploy(HEAD + PLAIN + ("" if not WITHOUT else state))
    wrong = []
    for what, change in [
        ("the deploy that adds the state", lambda: cluster.deploy(HEAD + state + OWN, "")),
        ("a deploy that adds no state", lambda: cluster.deploy(HEAD + state + SHARED, "")),
        ("`grid put inverter id=i2`", lambda: cluster.must("grid put inverter id=i2 bus=b1 rated_kw=4")),
    ]:
        needs(
            lambda: cluster.record.held("inverter/i0", "limit") == 0 == cluster.record.held("inverter/i1", "limit"),
            "both timers end",
        )
        sleep(5)
        since = now()
        change()
        sleep(8)
        for name in ("i0", "i1"):
            writes = [
                (it["value"], it["source"], round(it["at"] - since, 2))
                for it in cluster.record.of(f"inverter/{name}", "limit")
                if it["at"] > since
            ]
            if any(value != 0 for value, _, _ in writes):
                wrong.append(f"after {what}, {name} was given (value, source, seconds): {writes}")
    if cluster.dead():
        raise Void(f"these have stopped: {cluster.dead()}")
    return wrong


main(story)
