"""An outstation has two stop points. A PLC writes its own off on each scan, and the system operator's master gives the
stop on the other. The scans are refused, as they should be. The outstation restarts, and the next unchanged scan
lifts the stop. With --without it does not restart.
"""

from time import sleep

from rig.grids.street import one_inverter, rated
from rig.modbus import ModbusMaster
from rig.story import WITHOUT, Void, main, needs, until

POINTS = (
    'modbus = { listen = "127.0.0.1:5020" }',
    'stop = [{ name = "panel button", modbus = 0 }, { name = "system operator", modbus = 1 }]',
)


def story(poletop):
    c, inverter = one_inverter(poletop, rated(failsafe_kw=1), 701)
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
