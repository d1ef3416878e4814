"""A schedule and a stop are saved while a gateway is paused. `status` does not say that its inverter has neither.

`--without` leaves out the pause, and then `status` must say nothing of either.
"""

import signal

from rig.grids.capped import ENVELOPED, one_bus, span
from rig.story import WITHOUT, main, needs, until, write


def story(poletop):
    cluster, a = one_bus(poletop, ENVELOPED, "i1", trust_clock=True)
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
