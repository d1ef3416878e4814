"""A gateway dies, and its inverter with model 704 reverts to the fail-safe of 2 kW. A stop is saved, and then a program
without `limit`. The gateway returns and has the stop, but takes the reverted value for one that was meant to stay, so it
never writes 0. `watch` shows 0.

--without: `limit` is not dropped.
"""

from rig.grids.yard import Yard
from rig.story import WITHOUT, main, needs, until
from rig.sunspec import Inverter, newer

VARS = """table bus(id; controller) at controller.
table inverter(id; bus, rated_kw: number) at bus.
output reactive(inverter; kvar: number) at inverter.
failsafe reactive(I, 0) if inverter(I, _, _).
reactive(I, 0) if inverter(I, _, _).
"""
LIMIT = """output limit(inverter; kw: number) at inverter.
failsafe limit(I, 2) if inverter(I, _, _).
limit(I, 4) if inverter(I, _, _).
"""


def story(poletop):
    inverter = Inverter(701, models=newer())
    yard = Yard(poletop, {"pv1": inverter.entry("pv1")}, VARS + LIMIT)
    needs(lambda: inverter.limit_kw() == 4, "control")
    yard.kill("bus/pv1")
    needs(lambda: inverter.limit_kw() == 2, "the reversion")
    yard.must("stop --reason order")
    if not WITHOUT:
        yard.deploy(VARS, "--leave limit=unwritten")
    yard.start("bus/pv1")
    needs(lambda: "has the override" in yard.log("bus/pv1"), "the stop at the gateway")
    if until(lambda: inverter.limit_kw() == 0, 12):
        return False
    yard.show("overrides stop")
    return f"the inverter has {inverter.limit_kw()} kW under the stop, and watch shows {yard.row('limit', 'pv1')}"


main(story)
