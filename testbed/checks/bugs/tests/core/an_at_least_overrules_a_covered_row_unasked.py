"""A crew holds an inverter at 0 by a lasting row of `cap`. For a test, a timed row of 4 kW covers that. Meanwhile another operator gives
`--at-least 3` with no `--yes`, and is asked nothing. When the timed row ends the crew's is in force again, and the inverter runs at 3 kW.

Right: "The command first names each fact and schedule that it would overrule, and asks" (docs/overrides.md). It does so for a schedule's
later rows, and for a timed switching's end.
--without: no timed row covers the crew's, and the override is refused.
"""

from time import sleep

from common import I0, TwoBuses
from rig.story import WITHOUT, main, needs

RULES = """fact cap(inverter; kw: number) at inverter.
limit(I, 5) if inverter(I, B), voltage(B, _).
limit(I, Kw) if cap(I, Kw).
"""


def story(poletop):
    cluster = TwoBuses(poletop, RULES)
    cluster.must("put cap inverter=i0 kw=0")
    cluster.await_limit(0)
    if not WITHOUT:
        cluster.show("put cap inverter=i0 kw=4 --for 6s")
    done = cluster.show(f"override support limit --at-least 3 --on {I0} --reason 'a sag'", "operate")
    needs(lambda: "kw=4" not in cluster.must("facts"), "the end of the timed row", gap=0.5)
    sleep(3)
    cluster.show("facts")
    if done.returncode != 1 and cluster.record.held(I0) > 0:
        yield f"nobody was asked, and the inverter that `cap` holds at 0 has {cluster.record.held(I0)} kW"


main(story)
