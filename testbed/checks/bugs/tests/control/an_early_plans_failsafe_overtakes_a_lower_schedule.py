"""A tag holds an inverter at 0. Envelopes of 0 are saved, which take some seconds on its gateway's slow link, and then the tag is
deleted. The new plan comes first. Its values are held back, but its fail-safe is not, so the inverter is written 1.5 kW.

With --without the tag is deleted once the rows have come.
"""

import time

from rig.grids.slow_envelopes import SlowEnvelopes
from rig.story import WITHOUT, main


def story(poletop):
    cluster = SlowEnvelopes(poletop)
    if not WITHOUT:
        cluster.slow_the_link()
    cluster.save_envelopes(0, 4000)
    time.sleep(5 if WITHOUT else 0.5)
    cluster.must("delete tag inverter=i0")
    time.sleep(12)
    return cluster.rises()


main(story)
