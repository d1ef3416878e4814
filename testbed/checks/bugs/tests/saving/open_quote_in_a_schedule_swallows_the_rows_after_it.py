"""A schedule's file has a column of notes, and one opens a quote that never closes. `put --from` refuses such a file.
`schedule` saves it, without any of the later rows, and their inverters run with no envelope.

`--without` closes the quote.
"""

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
    cluster.init(bus=["id,controller", "a,p1"], inverter=["id,bus", "i1,a", "i2,a"])
    trust_clocks(cluster, "bus/a")
    cluster.start(*cluster.controllers, "bus/a")
    a = equip(cluster, "bus/a", ["i1", "i2"])
    cluster.deploy(PROGRAM)
    needs(lambda: a.computed("inverter/i2") == 100, "control")
    note = '"Mill Lane' + '"' * WITHOUT
    write("today.csv", "inverter,from,until,kw,note", f"i1,{span(-1, 5)},2,{note}", f"i2,{span(-1, 5)},2,")
    is_saved = cluster.show("schedule envelope --from today.csv").returncode == 0
    if is_saved and not until(lambda: a.computed("inverter/i2") == 2, 8):
        yield f"the file is saved, its row says 2 kW, and i2 has {a.computed('inverter/i2')}"


main(story)
