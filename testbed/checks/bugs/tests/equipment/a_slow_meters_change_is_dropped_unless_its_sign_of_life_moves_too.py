"""A logger reads its meter every 12 s, and the input is declared `fresh`. It stores the frequency, which is the map's sign of life, and half
a second later the voltage. The driver takes a sample only in the poll in which the sign has changed. So it takes the last report's voltage
and dates it now, and drops the new one. An over-voltage stands in the register for a whole period while the inverter is at full power.

Right: a poll in which something has changed is a new reading (Q131), and `fresh` delays no threshold (Q35).
With --without, the logger stores both at once.
"""

from time import sleep

from rig.grids.yard import Yard
from rig.modbus import Device, mapped
from rig.story import WITHOUT, main, needs, until

PROGRAM = """lease 10 s.
table  bus(id; controller)                 at controller.
table  inverter(id; bus, rated_kw: number) at bus.
input  voltage(inverter; pu: number)       at inverter fresh 34 s.
output limit(inverter; kw: number)         at inverter take min.
failsafe limit(I, 1.5) if inverter(I, _, _).
limit(I, R)   if inverter(I, _, R), voltage(I, _).
limit(I, 0.5) if voltage(I, V), V > 1.05.
"""
MAP = """signs_of_life = [{ address = 1 }]
input.voltage.pu = { address = 0, scale = 0.001 }
output.limit = { address = 10, scale = 0.001 }"""


def story(poletop):
    logger = Device({0: 1000, 1: 5000})

    def report(voltage):
        logger.registers.update({1: logger.registers[1] + 1} | ({0: voltage} if WITHOUT else {}))
        sleep(0.5)
        logger.registers[0] = voltage

    cluster = Yard(poletop, {"pv1": mapped("pv1", logger.place, MAP)}, PROGRAM)
    sleep(3)
    report(1001)
    needs(lambda: logger.registers.get(10) == 5000, "control", 10)
    sleep(11)
    report(1100)
    if not until(lambda: logger.registers[10] == 500, 11):
        cluster.show("watch voltage --once")
        return f"the register has shown 1.1 pu for 11 s, and the limit is {logger.registers[10]} W"


main(story)
