"""A model 704 inverter on a clean serial line is capped at 4.5465 kW, with a fail-safe of 1 kW. Its registers from `Ena` on then hold the
bytes 01 23 85 07 D0 00 01 00, which begin with its unit and end in their own checksum. The driver takes any such run for the answer, even
in the middle of the real one. So each read of the controls fails, the inverter is called unreachable, and it keeps falling to its fail-safe.
About one setpoint in 70,000 does that, and so can any other registers that stand still.

Right: a device that answers rightly is served (Q127, Q17). Bytes inside an answer that has begun as it should are no frame of their own.
With --without, the cap is 4.546 kW.
"""

from time import sleep

from rig.grids.yard import Yard
from rig.modbus import Line
from rig.story import WITHOUT, main, needs
from rig.sunspec import Inverter

PROGRAM = """table  bus(id; controller)                 at controller.
table  inverter(id; bus, rated_kw: number) at bus.
fact   cap(inverter; kw: number)           at inverter.
input  power(inverter; kw: number)         at inverter.
output limit(inverter; kw: number)         at inverter take min.
failsafe limit(I, 1) if inverter(I, _, _).
limit(I, R) if inverter(I, _, R), power(I, _).
limit(I, K) if cap(I, K).
"""
CAP = 4.546 if WITHOUT else 4.5465


def story(poletop):
    inverter = Inverter(701)
    cluster = Yard(poletop, {"pv1": inverter.entry("pv1", serial=Line({1: inverter}).path)}, PROGRAM)
    needs(lambda: inverter.limit_kw() == 5 and inverter.registers[inverter.switch] == 1, "control")
    cluster.must(f"put cap inverter=pv1 kw={CAP}")
    needs(lambda: inverter.limit_kw() < 5, "the cap")
    limits = [sleep(0.05) or inverter.limit_kw() for _ in range(300)]
    if 1 in limits:
        cluster.show("status")
        print(cluster.log("bus/pv1")[-600:])
        return f"with no fault, the inverter was at its fail-safe for {limits.count(1) / 3:.0f}% of 15 s"


main(story)
