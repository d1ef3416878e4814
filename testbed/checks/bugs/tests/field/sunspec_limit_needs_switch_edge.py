"""An inverter that takes a new limit only when its switch goes from off to on keeps its first limit, and all later ones
are shown as in force.

Two integrations report this of the Fronius GEN24, in models 123 and 704: the register shows the new value, and the
inverter runs on the old one. The driver only ever writes 1 to the switch. So a cap and even the stop are confirmed
while the inverter makes 3 kW, and nothing is logged, though the driver reads that power five times a second.

The limit should arrive (there is no setting for it either). At the least, power that stays far above a limit should
be named in `status` or the log.
"""

import time

from rig.grids.yard import CAPPED, Yard
from rig.story import WITHOUT, main, needs
from rig.sunspec import SunSpec, older


class TakesEdges(SunSpec):
    obeyed = 100

    def write(self, address, words):
        was_on = self[123, 7] == 1
        super().write(address, words)
        if WITHOUT or not (was_on and self[123, 7] == 1):
            self.obeyed = self.percent()
        self[103, 12] = min(3000, int(50 * self.obeyed))


def story(poletop):
    inverter = TakesEdges(older())
    # Someone has left it switched on at 100%.
    inverter[123, 7], inverter[103, 12] = 1, 3000
    cluster = Yard(poletop, {"pv1": inverter.entry("pv1", "pv1")}, CAPPED)
    needs(lambda: cluster.row("limit", "pv1")[:2] == ["5", "rule"], "the first limit", gap=0.2)
    logged = len(cluster.log("bus/pv1"))
    stop = cluster.run("stop")
    time.sleep(45)
    is_named = "inverter/pv1" in cluster.log("bus/pv1")[logged:] + cluster.run("status").stdout
    if inverter.obeyed != 0 and not is_named:
        said = stop.stdout.strip().splitlines()[-1]
        return f"45 s after the stop the inverter makes {inverter[103, 12]} W, nothing says so, and `stop` said: {said}"


main(story)
