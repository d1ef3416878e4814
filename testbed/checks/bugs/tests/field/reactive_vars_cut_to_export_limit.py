"""A reactive setpoint in model 704 is cut to the inverter's active power setting, in silence, though it is sent in
vars.

The inverter is rated 5 kW and 2.2 kvar, and its installer has set WMax to 1.5 kW, as for an export limit. The
program asks for -2 kvar. VarSet gets -1500, and `watch` shows -2 kvar as written. VarSet is no percentage of WMax,
and model 702 gives the limits on vars.

The inverter should get -2000.
"""

import time

from rig.grids.yard import TABLES, Yard
from rig.story import WITHOUT, main, needs
from rig.sunspec import SunSpec, body, controls_704, newer

PROGRAM = (
    TABLES
    + """
limit(I, 1) if inverter(I, _, _).
output reactive(inverter; kvar: number) at inverter.
failsafe reactive(I, 0) if inverter(I, _, _).
reactive(I, -2) if inverter(I, _, _).
"""
)


def story(poletop):
    ratings = {
        0: 5000,
        5: 5500,
        6: 2200,
        7: 2200,
        24: 5000 if WITHOUT else 1500,
        29: 5500,
        30: 2200,
        31: 2200,
        43: 0,
        45: 0,
        46: 0,
    }
    reactive = dict.fromkeys(range(33, 47), 0) | {35: 1, 55: 0, 56: -1}
    inverter = SunSpec(newer({702: body(50, set(range(43, 50)), ratings), 704: controls_704(reactive)}))
    cluster = Yard(poletop, {"pv1": inverter.entry("pv1", "pv1")}, PROGRAM)
    needs(lambda: cluster.row("reactive", "pv1")[:2] == ["-2", "rule"] and inverter[704, 37], "the setpoint", gap=0.2)
    time.sleep(2)
    if (held := needs(lambda: inverter[704, 37], "a value", gap=0.2) - 65536) != -2000:
        return f"-2 kvar is shown as written, and the inverter holds {held} var"


main(story)
