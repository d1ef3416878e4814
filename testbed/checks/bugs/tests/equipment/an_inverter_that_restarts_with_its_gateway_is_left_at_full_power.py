"""Under `lease 10 min`, a model 704 inverter and its gateway lose power together, and are back before the gateway's link is. The inverter
starts with its limit switched on, at 100% and with no timer. The gateway reads all that, and still takes it to be running the last lease.
It writes nothing for ten minutes, since it looks only at whether the switch is off. The inverter had been cut to 0.5 kW, and runs at 5 kW.

Right: a gateway that has no fresh inputs writes the fail-safe of 2 kW (Q4, Q20), unless the device shows the timer that it was left.
With --without, the lease is 2 s.
"""

from math import inf
from time import sleep

from rig.grids.yard import Yard
from rig.links import drop
from rig.story import WITHOUT, main, needs, until
from rig.sunspec import Inverter

PROGRAM = f"""lease {"2 s" if WITHOUT else "10 min"}.
table  bus(id; controller)                 at controller.
table  inverter(id; bus, rated_kw: number) at bus.
input  voltage(bus; pu: number)            at bus.
output limit(inverter; kw: number)         at inverter take min.
failsafe limit(I, 2) if inverter(I, _, _).
limit(I, R)   if inverter(I, B, R), voltage(B, _).
limit(I, 0.5) if inverter(I, B, _), voltage(B, V), V > 1.05.
"""


def story(poletop):
    inverter = Inverter(701, pu=1.08)
    inverter.registers[inverter.switch] = 1
    at_power_up = dict(inverter.registers)
    cluster = Yard(poletop, {"pv1": inverter.entry("pv1", "pv1")}, PROGRAM)
    needs(lambda: inverter.limit_kw() == 0.5, "the cut")
    sleep(3)

    cluster.kill("bus/pv1")
    inverter.registers, inverter.reverts_at = at_power_up, inf
    drop("meta l4proto udp")
    cluster.start("bus/pv1")
    if not until(lambda: inverter.limit_kw() <= 2, 20):
        return f"20 s after the start the inverter's limit is {inverter.limit_kw()} kW, and it has no timer"


main(story)
