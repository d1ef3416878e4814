"""Under a stop, i0's gateway is down. The inverter is moved to another bus, a crew tags it, and the stop is lifted. When its old gateway
is back, it hears of the lift and never of the tag, and writes the inverter the old fail-safe of 1 kW as it lets go. That stands until
the new gateway writes, which here is down too. An override on the new bus is passed by in the same way.

Right: "you can tag an inverter and then lift the stop, and that inverter stays off" (docs/overrides.md).
--without: the inverter does not move.
"""

from time import sleep

from common import I0, TwoBuses
from rig.story import WITHOUT, main, now

RULES = """fact tag(inverter) at inverter.
limit(I, 5) if inverter(I, B), voltage(B, _).
limit(I, 0) if tag(I).
"""


def story(poletop):
    cluster = TwoBuses(poletop, RULES)
    cluster.must("grid put inverter id=neighbour bus=a --yes")
    cluster.await_limit(5)
    cluster.must("stop --reason fire")
    cluster.await_limit(0)
    stopped = now()
    cluster.kill("bus/a", "bus/b")
    if not WITHOUT:
        cluster.show("grid put inverter id=i0 bus=b --yes")
    cluster.show("put tag inverter=i0 --no-wait")
    cluster.show("lift stop")
    cluster.start("bus/a")
    sleep(8)
    print(f"{I0} now has {cluster.record.held(I0)} kW")
    return cluster.above(0, stopped)


main(story)
