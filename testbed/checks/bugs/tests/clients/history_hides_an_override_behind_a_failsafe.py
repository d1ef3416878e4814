"""A sensor is dead, so an inverter has its fail-safe of 2 kW. The stop then holds it at 0. The history of that time blames only
the sensor, and has no word of the stop. With --without the sensor lives.
"""

import time
from time import sleep

from rig.grids.coop import bench
from rig.story import WITHOUT, main, needs, stamp


def story(poletop):
    c, units = bench(poletop)
    c.historian("--period 4s --look 1s")
    units["b1"].is_on = WITHOUT
    sleep(5)
    c.must("stop --reason fire")
    needs(lambda: units["i1"].kw == 0, "the stop")
    sleep(14)
    said = c.show(f"why i1 --at {stamp(time.time() - 8)}").said
    return "fire" not in said and f"the stop held i1 at 0, and the history says: {said}"


main(story)
