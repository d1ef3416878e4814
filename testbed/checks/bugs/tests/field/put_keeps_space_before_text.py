"""A file is typed with a space after each comma. The row `pv1, off` is saved as " off", which matches no rule, and the inverter
that was to be off stays at full power.
"""

from rig.grids.yard import TABLES, Yard
from rig.story import WITHOUT, main, needs, until, write
from rig.sunspec import SunSpec, older

PROGRAM = f"""{TABLES}
fact mode(inverter; wanted: text) at inverter.
limit(I, R) if inverter(I, _, R).
limit(I, 0) if mode(I, "off").
"""


def story(poletop):
    inverter = SunSpec(older())
    yard = Yard(poletop, {"pv1": inverter.entry("pv1", "pv1")}, PROGRAM)
    needs(lambda: yard.row("limit", "pv1")[:2] == ["5", "rule"], "the first limit", gap=0.2)
    write("mode.csv", "inverter,wanted\npv1,off".replace(",", "," if WITHOUT else ", "))
    yard.must("put mode --from mode.csv")
    return not until(lambda: inverter.percent() == 0, 15) and "`pv1, off` was saved, and the inverter runs on"


main(story)
