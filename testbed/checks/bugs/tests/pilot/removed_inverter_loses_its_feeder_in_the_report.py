"""An inverter is taken out of the grid model while the historian runs. The report has its last energy under a feeder
with no name. With --without it stays.
"""

from time import sleep

from rig.grids.street import STREET, street
from rig.story import WITHOUT, main, needs
from rig.sunspec import Inverter

PROGRAM = (
    STREET
    + """input power(inverter; kw: number) at inverter.
failsafe limit(I, 1) if inverter(I, _, _).
limit(I, R) if inverter(I, B, R), voltage(B, _), power(I, _).
"""
)


def story(poletop):
    c = street(poletop, 1)
    c.init(inverter=["id,bus,rated_kw", "i1,b1,5", "i2,b1,5"])
    c.wire("bus/b1", Inverter(701).entry("i1", "b1"), Inverter(701).entry("i2"))
    c.start(*c.controllers, "bus/b1")
    c.deploy(PROGRAM)
    c.historian("--period 5s --look 1s")
    needs(lambda: "f1,i2," in c.run("report --by customer --csv").stdout, "its energy", gap=0.3)
    if not WITHOUT:
        c.must("grid delete inverter id=i2")
    sleep(14)
    report = c.must("report --by customer --csv")
    return [report] if "\n,i2," in report else []


main(story)
