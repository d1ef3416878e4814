"""A tag holds an inverter at 0 through a view that also takes a reading. An `--at-least` switches that inverter on with
no question, since only static views are searched for facts.

--without: the view takes no reading.
"""

from rig.grids.lone_inverter import at_least_over_a_tag
from rig.story import WITHOUT, main

PROGRAM = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
fact tag(inverter) at inverter.
input power(inverter; kw: number) at inverter.
view barred(inverter) at inverter.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
limit(I, 10) if inverter(I, _).
limit(I, 0) if barred(I).
barred(I) if tag(I).
"""
TRIP = "barred(I) if inverter(I, _), power(I, P), P > 50.\n"


def story(poletop):
    return at_least_over_a_tag(poletop, PROGRAM + ("" if WITHOUT else TRIP))


main(story)
