"""A lift has an --id that the operator chose. Its outcome is unknown, since the leader is cut off as it arrives. The
operator gives a new stop, and then repeats the lift as advised. Such an id has no age, so the new stop ends too.

--without: the lift reaches the other keepers before the new stop.
"""

import signal
from time import sleep

from rig.grids.coop import bench
from rig.links import drop, heal
from rig.story import WITHOUT, Void, main, needs

LIFT = "lift stop --id ticket-4711"


def story(poletop):
    c, units = bench(poletop)
    c.must("stop --reason 'a storm'", "ann")
    leader = c.leader()
    port = c.addresses[leader].split(":")[1]
    drop(*(f"udp {way} {port}" for way in ("sport", "dport")))
    first = c.show(f"{LIFT} --timeout 1s", "ann")
    if first.returncode != 3:
        raise Void("the lift's outcome is known")
    c.send(signal.SIGSTOP, leader)
    c.await_leader()
    c.send(signal.SIGCONT, leader)
    heal()
    if WITHOUT:
        c.must(LIFT, "ann")
    c.show("stop --reason 'a line is down'", "ann")
    needs(lambda: units["i1"].kw == 0, "the stop")
    c.show(LIFT, "ann")
    sleep(3)
    return "a line is down" not in c.show("overrides").said and f"the later stop is gone, and i1 has {units['i1'].kw} kW"


main(story)
