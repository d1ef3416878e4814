"""The program also cuts an inverter to 0 on a reading, which is nowhere near. An `--at-least` then switches on a tagged
inverter with no question, since the tag is not found to hold it any lower than that rule could.

--without: the program has no such rule.
"""

from rig.grids.lone_inverter import at_least_over_a_tag
from rig.story import WITHOUT, main

PROGRAM = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
fact tag(inverter) at inverter.
input power(inverter; kw: number) at inverter.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
limit(I, 10) if inverter(I, _).
limit(I, 0) if tag(I).
"""
TRIP = "limit(I, 0) if inverter(I, _), power(I, P), P > 50.\n"


def story(poletop):
    return at_least_over_a_tag(poletop, PROGRAM + ("" if WITHOUT else TRIP))


main(story)
