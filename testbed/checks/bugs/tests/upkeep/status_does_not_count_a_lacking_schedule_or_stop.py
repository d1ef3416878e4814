"""A schedule and a stop are saved while a gateway is paused. `status` does not say that its inverter has neither.

`--without` leaves out the pause, and then `status` must say nothing of either.
"""

import signal

from rig.cluster import Cluster
from rig.equipment import equip
from rig.grids.capped import capped, span, trust_clocks
from rig.story import WITHOUT, main, needs, until, write

PROGRAM = capped(failsafe_kw=0)
PROGRAM += """schedule envelope(inverter; kw: 0..1000) at inverter optional.
limit(I, Kw) if envelope(I, Kw).
"""


def story(poletop):
    cluster = Cluster(poletop)
    cluster.init(bus=["id,controller", "a,p1"], inverter=["id,bus", "i1,a"])
    trust_clocks(cluster, "bus/a")
    cluster.start(*cluster.controllers, "bus/a")
    a = equip(cluster, "bus/a", ["i1"])
    cluster.deploy(PROGRAM)
    needs(lambda: a.computed("inverter/i1") == 100, "control")
    if not WITHOUT:
        cluster.send(signal.SIGSTOP, "bus/a")
    write("rows.csv", "inverter,from,until,kw", f"i1,{span(-1, 5)},2")
    cluster.must("schedule envelope --from rows.csv --no-wait")
    cluster.must("stop --reason test")

    def is_named(what):
        lines = cluster.must("status").splitlines()
        return any(it.startswith(f"LACKING   {what}") and "inverter/i1" in it for it in lines)

    cluster.show("status")
    for what in () if WITHOUT else ("schedule envelope", "override stop"):
        if not is_named(what):
            yield f"`status` does not say that i1 lacks the {what}"
    cluster.send(signal.SIGCONT, "bus/a")
    if not until(lambda: not is_named("schedule"), 20, 0.5):
        yield "`status` still says that i1 lacks the schedule"


main(story)
