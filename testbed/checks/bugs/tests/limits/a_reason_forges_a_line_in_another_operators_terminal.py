"""Ann's stop has a reason with a line break in it. Bob's `lift stop` is refused, and prints that reason. It should stay
on its line, as it does in `status` and `history`. With --without, the reason has no line break.
"""

from rig.grids.farm import Farm
from rig.story import WITHOUT, main

FORGED = "Saved: lift stop"


def story(poletop):
    c = Farm(poletop)
    c.simple(flags="--operator ann=operate --operator bob=operate")
    c.must(["stop", "--reason", "a crew is at work" + (" " if WITHOUT else "\n") + FORGED], "ann")
    return FORGED in c.show("lift stop", "bob").said.splitlines()


main(story)
