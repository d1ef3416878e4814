"""A deploy that moves an inverter by renaming two columns is not seen as a move, so its new gateway never gets a
permit.

With --without, the same move is made by changing the cells.
"""


from rig.grids.town import RATED, planned_move
from rig.story import WITHOUT, main, now, until, write


def story(poletop):
    c = planned_move(poletop, by_cells=WITHOUT)
    write("second.rules", RATED + "// The next edition.")
    began = now()
    c.must("deploy second.rules --grid next --yes")
    moved = until(lambda: (c.last("i1")["gateway"], c.source("i1")) == ("bus/b2", "rule"), 30)
    print("writes to i1 since the deploy:", [(it["gateway"], it["value"], it["source"]) for it in c.since(began, "i1")])
    c.show("why i1")
    return not moved


main(story)
