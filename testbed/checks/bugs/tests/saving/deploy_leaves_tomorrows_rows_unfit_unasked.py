"""Tomorrow's envelope is saved. A deploy adds a column to the schedule, so that no saved row fits it, and gateways will
take each for missing. Nothing is asked or said, and `schedule` still says that the gateways have the rows.

`--without` deploys the schedule as it was.
"""

import time

from rig.grids.capped import ENVELOPED, one_bus, span
from rig.story import WITHOUT, main, needs, until, write

WIDER = ENVELOPED.replace("0..1000", "0..1000, kvar: number").replace("envelope(I, Kw)", "envelope(I, Kw, _)")


def story(poletop):
    cluster, a = one_bus(poletop, ENVELOPED, "i1", trust_clock=True)
    needs(lambda: a.computed("inverter/i1") == 100, "control")
    write("tomorrow.csv", "inverter,from,until,kw", f"i1,{span(0, 1, time.time() + 12)},2")
    cluster.must("schedule envelope --from tomorrow.csv")
    write("next.rules", ENVELOPED if WITHOUT else WIDER)
    if cluster.show("deploy next.rules").returncode == 0 and not until(lambda: a.computed("inverter/i1") == 2, 20):
        print(cluster.must("schedule"), cluster.must("status"), sep="")
        yield f"the saved row says 2 kW, and the inverter has {a.computed('inverter/i1')}"


main(story)
