"""A named program claims the inverters in its queue. One is taken out of the queue, and is left at its last fail-safe. It is then in no
plan: a stop never reaches it, though its gateway is well. One that is taken out during the stop stays at 0 after the lift, and no tool shows it.

--without: `main` claims every inverter too.
"""

from rig.grids.shared import Shared, program
from rig.story import WITHOUT, main, needs, until

FLEX = """fact queue(inverter; kw: number) at inverter.
failsafe limit(I, 4) if queue(I, _).
limit(I, K) if queue(I, K).
"""
ALL = "failsafe limit(I, 4) if inverter(I, _, _).\nlimit(I, R) if inverter(I, _, R).\n"


def story(poletop):
    cluster = Shared(poletop)
    cluster.add_program("flex", program("program flex.", FLEX))
    if WITHOUT:
        cluster.add_program("main", program("", ALL))
    for place in range(3):
        cluster.must(f"put queue inverter=i{place} kw=6")
    cluster.await_limits(6, 6, 6)
    cluster.show("delete queue inverter=i0")
    needs(lambda: cluster.limits()[0] != 6, "the end of i0's claim")
    cluster.show("stop --reason fire")
    if not until(lambda: cluster.limits() == [0, 0, 0], 6):
        yield f"under the stop, with every gateway in reach, the limits are {cluster.limits()}"
    cluster.show("delete queue inverter=i1")
    cluster.must("lift stop")
    if not until(lambda: cluster.limits()[1], 8) and cluster.rows("limit").get("i1", [None])[0] is None:
        yield "after the lift i1 is still held at 0, and `watch limit` does not show it"


main(story)
