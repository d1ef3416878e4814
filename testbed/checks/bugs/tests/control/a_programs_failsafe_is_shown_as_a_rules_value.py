"""The voltage program's sensor dies, and its fail-safe of 2 kW holds an inverter. Another program abstains, with a lower fail-safe. `watch` then
says that a rule gave the 2, `status` counts no fail-safe, and no alarm is raised.

--without: the other program's fail-safe is higher.
"""

from time import sleep

from rig.grids.shared import STEPPED, Shared, program
from rig.story import WITHOUT, main, until

FLEX = f"""fact cap(inverter; kw: number) at inverter.
failsafe limit(I, {5 if WITHOUT else 0}) if inverter(I, _, _).
limit(I, K) if cap(I, K).
"""


def story(poletop):
    cluster = Shared(poletop)
    cluster.add_program("volt", program("program volt.", STEPPED))
    cluster.add_program("flex", program("program flex abstains.", FLEX))
    cluster.await_limits(10, 10, 10)
    cluster.historian()
    cluster.pu[2] = 0
    cluster.await_limits(10, 10, 2)
    sleep(2)
    if (shown := cluster.rows("limit")["i2"])[1] != "failsafe":
        yield f"`watch` shows {shown}"
    if "setpoints at fail-safe: 0" in cluster.must("status"):
        yield "`status` counts no fail-safe"
    if not until(cluster.alarms, 20, 1):
        yield "there is no alarm"


main(story)
