"""Under `lease 20 s`, a model 704 inverter is off for 3 s. It keeps its settings, the timer's length among them, but not the countdown.
The gateway sees it go and return, and does not start the timer again until the lease is next renewed, which under `lease 1 h` is up to
45 minutes later. The gateway dies meanwhile, and the inverter keeps 4 kW for good. Under the usual lease the timer is written each second.

Right: a computed setpoint always has a timer running (Q136, Q18). After any lost contact the timer is written again.
With --without, the inverter stays on.
"""

from math import inf
from time import sleep

from rig.grids.yard import Yard
from rig.story import WITHOUT, main, needs, now, until
from rig.sunspec import Inverter

PROGRAM = """lease 20 s.
table  bus(id; controller)                 at controller.
table  inverter(id; bus, rated_kw: number) at bus.
output limit(inverter; kw: number)         at inverter take min.
failsafe limit(I, 1) if inverter(I, _, _).
limit(I, 4) if inverter(I, _, _).
"""


def story(poletop):
    inverter = Inverter(701)
    cluster = Yard(poletop, {"pv1": inverter.entry("pv1")}, PROGRAM)
    needs(lambda: inverter.limit_kw() == 4 and now() + 15 < inverter.reverts_at < inf, "control, with a long timer")
    sleep(0.5)
    if not WITHOUT:
        inverter.is_on, inverter.reverts_at = False, inf
    sleep(3)
    inverter.is_on = True
    needs(lambda: WITHOUT or "reached a Modbus device again" in cluster.log("bus/pv1"), "the inverter's return", 5)
    sleep(2)
    cluster.kill("bus/pv1")
    if not until(lambda: inverter.limit_kw() == 1, 23):
        return f"23 s after its gateway's death the inverter has {inverter.limit_kw()} kW, and no timer is running"


main(story)
