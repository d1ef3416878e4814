"""Under `lease 60 s`, a model 704 inverter that answers in 200 ms is cut to 0.5 kW. Its timer leads to the fail-safe of 2 kW. Its gateway
is stopped cleanly and started again. The driver needs over 2 s to find the models, so the gateway does not yet know of the timer when its
first write is due. It orders the fail-safe, and the inverter rises to 2 kW during an over-voltage, with 50 s of its lease left.

Right: equipment whose own timer leads to the fail-safe keeps its setpoint through a restart (Q42). Q132 allows answers of 370 ms.
With --without, the inverter answers in 20 ms.
"""

from time import sleep

from rig.grids.yard import Yard
from rig.story import WITHOUT, main, needs, now, until
from rig.sunspec import Inverter

PROGRAM = """lease 60 s.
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
    inverter.delay = 0.02 if WITHOUT else 0.2
    cluster = Yard(poletop, {"pv1": inverter.entry("pv1", "pv1")}, PROGRAM)
    needs(lambda: inverter.limit_kw() == 0.5 and inverter.reverts_at > now() + 40, "the cut, with a long timer")
    sleep(3)
    cluster.stop("bus/pv1")
    needs(lambda: inverter.limit_kw() == 0.5, "the lease outlast the gateway", 0)
    cluster.start("bus/pv1")
    if until(lambda: inverter.limit_kw() != 0.5, 8, 0.01):
        began, kw = now(), inverter.limit_kw()
        until(lambda: inverter.limit_kw() == 0.5, 20, 0.01)
        return f"after the restart the inverter had {kw} kW for {now() - began:.1f} s"


main(story)
