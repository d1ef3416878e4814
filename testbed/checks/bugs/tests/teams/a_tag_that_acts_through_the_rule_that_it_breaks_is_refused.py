"""`main` shares each feeder's room by weight, and a tagged inverter weighs nothing. A tag on a feeder's last inverter makes that rule divide 0 by 0.
No other rule reads the tag, so it is refused, and the inverter runs on at full power.

Right, by docs/teams.md: a tag is saved, even if `main` must be halted.
--without: the tag has a rule of its own too.
"""

from common import Grid, program
from rig.story import WITHOUT, main, until

MAIN = f"""fact tag(inverter) at inverter.
failsafe limit(I, 2) if inverter(I, _, _).
weight(I, 0) if tag(I).
weight(I, R) if inverter(I, _, R), not tag(I).
total(F, sum W) if weight(I, W), inverter(I, B, _), bus(B, F, _).
limit(I, 10 * W / All) if weight(I, W), inverter(I, B, _), bus(B, F, _), total(F, All).
{"limit(I, 0) if tag(I)." * WITHOUT}
"""


def story(poletop):
    cluster = Grid(poletop, links="direct")
    cluster.deployed("main", program("", MAIN))
    cluster.await_limits(5, 5, 10)
    done = cluster.show("put tag inverter=i2")
    if not until(lambda: cluster.limits()[2] != 10, 5):
        yield f"the tag exits with {done.returncode}, and i2 still has 10 kW"


main(story)
