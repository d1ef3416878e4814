"""An `--at-least` on a feeder switches on a tagged inverter, with no warning."""

import time

from rig.grids.coop import bench
from rig.story import main, needs


def story(poletop):
    c, d = bench(poletop)
    c.checked("put tag inverter=i1", "ann")
    needs(lambda: d["i1"].kw == 0, "the tag", 30, 0.3)
    r = c.show("override support limit --at-least 4 --on feeder/f1 --reason peak", "bob")
    time.sleep(3)
    print("The tagged i1 holds", d["i1"].kw, "kW.")
    if r.returncode == 0 and d["i1"].kw > 0 and "tag" not in r.said and "i1" not in r.said:
        return "the tag was overruled, and nothing was said"


main(story)
