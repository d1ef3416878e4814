"""A tag locks an inverter out through a state: `next locked(I, 1) if tag(I)`. An `--at-least 4` with no `--yes` starts the tagged inverter,
and nothing is asked or said.

Right: the command names the tag, and asks.
--without: the tag is in a rule of `limit` itself.
"""

from rig.grids.lone_inverter import at_least_over_a_tag
from rig.story import WITHOUT, main

PROGRAM = f"""table bus(id; controller) at controller.
table inverter(id; bus) at bus.
fact tag(inverter) at inverter.
input power(inverter; kw: number) at inverter.
state locked(inverter; on: 0..1 starts 0) at inverter kept.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 0) if inverter(I, _).
next locked(I, 1) if tag(I).
next locked(I, 0) if power(I, _), not tag(I).
limit(I, 10 - 10 * L) if locked(I, L).
{"limit(I, 0) if tag(I)." * WITHOUT}
"""

main(lambda poletop: at_least_over_a_tag(poletop, PROGRAM))
