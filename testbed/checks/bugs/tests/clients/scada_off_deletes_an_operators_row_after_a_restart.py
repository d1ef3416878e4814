"""A toggle with `for_s` has covered an operator's own row, which has another value, and has been turned off. The master
goes on writing off on each scan. The outstation restarts, and the next off deletes the operator's row. With
--without it does not restart.
"""

from time import sleep

from rig.grids.street import WITH_CAPS, street
from rig.modbus import ModbusMaster
from rig.story import WITHOUT, Void, main, needs, until
from rig.sunspec import Inverter

POINTS = [
    'modbus = { listen = "127.0.0.1:5020" }',
    'toggle = [{ name = "shed", fact = "cap", row = { inverter = "i1", kw = "0" }, for_s = 600, modbus = 0 }]',
]


def story(poletop):
    c, inverter = street(poletop, 1), Inverter(701)
    c.wire("bus/b1", inverter.entry("i1", "b1"))
    c.start(*c.controllers, "bus/b1")
    c.deploy(WITH_CAPS)
    c.must("put cap inverter=i1 kw=2")
    needs(lambda: c.rows("limit") == {"i1": [2, "rule"]}, "control", gap=0.3)
    c.scada(*POINTS)
    master = ModbusMaster()
    for is_on, kw in [(True, 0), (False, 2), (False, 2), (False, 2)]:
        if master.set_coil(0, is_on) or not until(lambda kw=kw: inverter.limit_kw() == kw, 10):
            raise Void(f"the toggle did not give {kw} kW")
        sleep(1)
    if not WITHOUT:
        c.stop("scada")
        c.scada(*POINTS)
        master = ModbusMaster()
    before = needs(lambda: (it := master.coil(0)) is not None and [it], "the toggle's value")[0]
    outcome = master.set_coil(0, False)
    sleep(6)
    facts = c.ask("facts")["facts"]
    print(
        f"the toggle read {before}; off again: exception {outcome} (0 is confirmed); the inverter has {inverter.limit_kw()} kW\n{c.must('history')}"
    )
    return (
        []
        if facts
        else [f"a repeated off deleted the operator's cap of 2 kW, and the inverter is at {inverter.limit_kw()} kW"]
    )


main(story)
