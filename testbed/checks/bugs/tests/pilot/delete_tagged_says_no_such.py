"""Removing a tagged inverter says that there is no such inverter, and suggests its neighbour."""

from rig.grids.coop import bench
from rig.story import main


def story(poletop):
    c, _ = bench(poletop)
    c.checked("put tag inverter=i1", "ann")
    r = c.show("grid delete inverter id=i1")
    if "did you mean" in r.said or ("there is no inverter called" in r.said and "delete tag" not in r.said):
        return "i1 exists; the refusal says that it does not"


main(story)
