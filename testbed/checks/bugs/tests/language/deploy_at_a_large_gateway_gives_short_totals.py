"""A gateway has 400 batteries, which each send several inputs all the time. A deploy begins to read one more of them.

The first setpoint under the new program is computed as if many of the batteries were silent. With `--without` there
are 100.
"""

from time import sleep

from rig.grids.metered import Metered
from rig.story import WITHOUT, main, needs, now

PROGRAM = """
table  bus(id; controller)      at controller.
table  battery(id; bus)         at bus.
input  {name}(battery; x: number) at battery optional.
output limit(bus; kw: number)   at bus.
failsafe limit(B, -1) if bus(B, _).
total(sum X) if {name}(_, X).
limit(B, T)  if bus(B, _), total(T).
"""
INPUTS = ["power", "charge", "reserve", "headroom", "bid", "heat"]


def story(poletop):
    count = 400 if not WITHOUT else 100
    batteries = [f"battery/x{n}" for n in range(count)]
    cluster = Metered(
        poletop, bus=["id,controller", "b0,p1", "b1,p2"], battery=["id,bus", *(f"x{n},b0" for n in range(count))]
    )
    cluster.readings = {(it, name): {"x": 1} for it in batteries for name in INPUTS}
    cluster.up({"bus/b0": ["bus/b0", *batteries], "bus/b1": ["bus/b1"]})
    cluster.deploy(PROGRAM.format(name=INPUTS[0]))
    needs(lambda: cluster.record.held("bus/b1", "limit") == count, "the first total")
    wrong = []
    for name in INPUTS[1:]:
        sleep(3)
        since = now()
        cluster.deploy(PROGRAM.format(name=name), "")
        sleep(3)
        writes = [
            (it["value"], it["source"], round(it["at"] - since, 2))
            for it in cluster.record.of("bus/b1", "limit")
            if it["at"] > since
        ]
        if any(value != count for value, _, _ in writes):
            wrong.append(
                f"the total of `{name}` is always {count}, and after the deploy that reads it b1 was given (value, source, seconds): {writes}"
            )
    return wrong


main(story)
