"""`--at-least 3` is said to be confirmed by devices that another override holds at 0. With --without there is no other."""

from rig.grids.town import RATED, Town
from rig.story import WITHOUT, main


def story(poletop):
    c = Town(poletop, RATED).up()
    if not WITHOUT:
        c.must("override crew limit --at-most 0 --on feeder/f1 --reason crew", "operate")
    said = c.show("override support limit --at-least 3 --reason voltage").stdout
    print(c.values())
    return "6 of 6 devices have confirmed" in said and min(c.values().values()) < 3


main(story)
