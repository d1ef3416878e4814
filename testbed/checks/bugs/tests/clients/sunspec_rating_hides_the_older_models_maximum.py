"""An inverter of 5 kW is set to a maximum of 3 kW, in model 121. Its model 702 gives only the rating, and its limit is in
model 123, as a share of that maximum. A limit of 2 kW gives it 1.2 kW, while `watch` shows 2. With --without it has no model 702.
"""

from rig.grids.yard import CAPPED, Yard
from rig.story import WITHOUT, main, needs, until
from rig.sunspec import SunSpec, body, older


def story(poletop):
    inverter = SunSpec(older({} if WITHOUT else {702: body(50, range(43, 50), {0: 5000, 43: 0})}))
    inverter[121, 0] = 3000
    yard = Yard(poletop, {"pv1": inverter.entry("pv1", "pv1")}, CAPPED)
    yard.must("put cap inverter=pv1 kw=2")
    needs(lambda: yard.row("limit", "pv1") == ["2", "rule"], "the cap", gap=0.3)
    if until(lambda: abs(0.03 * inverter.percent() - 2) < 0.01, 5):
        return None
    return f"watch shows 2 kW, and the inverter has {inverter.percent()}% of 3 kW"


main(story)
