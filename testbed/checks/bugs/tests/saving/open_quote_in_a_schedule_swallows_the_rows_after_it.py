"""A schedule's file has a column of notes, and one opens a quote that never closes. `put --from` refuses such a file.
`schedule` saves it, without any of the later rows, and their inverters run with no envelope.

`--without` closes the quote.
"""

from rig.grids.capped import ENVELOPED, one_bus, span
from rig.story import WITHOUT, main, needs, until, write


def story(poletop):
    cluster, a = one_bus(poletop, ENVELOPED, "i1", "i2", trust_clock=True)
    needs(lambda: a.computed("inverter/i2") == 100, "control")
    note = '"Mill Lane' + '"' * WITHOUT
    write("today.csv", "inverter,from,until,kw,note", f"i1,{span(-1, 5)},2,{note}", f"i2,{span(-1, 5)},2,")
    is_saved = cluster.show("schedule envelope --from today.csv").returncode == 0
    if is_saved and not until(lambda: a.computed("inverter/i2") == 2, 8):
        yield f"the file is saved, its row says 2 kW, and i2 has {a.computed('inverter/i2')}"


main(story)
