"""An `--at-least` is in force on one feeder. A change of the grid model moves a bus there, and its tagged inverter is started, with
no question and no warning. With --without the override is given after the move, and is refused.
"""

from rig.grids.coop import bench
from rig.story import WITHOUT, main, needs, until

LINES = ["override support limit --at-least 4 --on feeder/f1 --reason peak", "grid put bus id=b2 feeder=f1"]


def story(poletop):
    c, units = bench(poletop)
    c.must("put tag inverter=i3")
    needs(lambda: units["i3"].kw == 0, "the tag")
    *_, last = [c.show(line) for line in (reversed(LINES) if WITHOUT else LINES)]
    is_started = until(lambda: units["i3"].kw > 0, 8)
    return is_started and "support" not in last.said and "the tagged i3 runs, with no word of the override"


main(story)
