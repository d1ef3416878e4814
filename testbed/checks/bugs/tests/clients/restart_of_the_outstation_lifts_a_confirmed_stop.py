"""An outstation has two stop points. A PLC writes its own off on each scan, and the system operator's master gives the
stop on the other. The scans are refused, as they should be. The outstation restarts, and the next unchanged scan
lifts the stop. With --without it does not restart.
"""

from time import sleep

from rig.grids.street import STREET, street
from rig.modbus import ModbusMaster
from rig.story import WITHOUT, Void, main, needs, until
from rig.sunspec import Inverter

PROGRAM = (
    STREET
    + """failsafe limit(I, 1) if inverter(I, _, _).
limit(I, R) if inverter(I, B, R), voltage(B, _).
"""
)
POINTS = (
    'modbus = { listen = "127.0.0.1:5020" }',
    'stop = [{ name = "panel button", modbus = 0 }, { name = "system operator", modbus = 1 }]',
)


def story(poletop):
    c, inverter = street(poletop, 1), Inverter(701)
    c.wire("bus/b1", inverter.entry("i1", "b1"))
    c.start(*c.controllers, "bus/b1")
    c.deploy(PROGRAM)
    needs(lambda: c.rows("limit") == {"i1": [5, "rule"]}, "control", gap=0.3)
    c.scada(*POINTS)
    scans = lambda: [(sleep(0.5), ModbusMaster().set_coil(0, False))[1] for _ in range(4)]
    print("scans before the stop:", scans())
    if ModbusMaster().set_coil(1, True):
        raise Void("the stop was not saved")
    print("scans under the stop:", scans())
    needs(lambda: inverter.limit_kw() == 0, "the stop", 5)
    if not WITHOUT:
        c.stop("scada")
        c.scada(*POINTS)
    print("later scans:", scans())
    if until(lambda: inverter.limit_kw() > 0, 6):
        return [f"nobody changed a point, and the confirmed stop is lifted: the inverter has {inverter.limit_kw()} kW"]
    return []


main(story)
