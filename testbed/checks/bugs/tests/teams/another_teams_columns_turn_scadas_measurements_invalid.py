"""Programs may each declare some of a table's columns, and name an output's column as they like. `watch` and SCADA show whichever
declaration is first by name. `market`, deployed by a limited key, leaves out an inverter's rating, and calls the column of `limit` `most`.
SCADA's measurements of i0's rating and limit are invalid from then on, though `market` claims no inverter.

Right: a limited key does harm only by tightening. The points stay as they were.
--without: the program is called `zonal`, which sorts after `voltage`.
"""

from common import Grid, program
from rig.modbus import ModbusMaster
from rig.story import WITHOUT, main, needs, until

NAME = "zonal" if WITHOUT else "market"
VOLTAGE = """failsafe limit(I, 2) if inverter(I, _, _).
limit(I, R) if inverter(I, _, R).
"""
MARKET = f"""program {NAME} abstains.
table bus(id; controller) at controller.
table inverter(id; bus) at bus.
fact enrolled(inverter) at inverter.
output limit(inverter; most: number) at inverter take min.
failsafe limit(I, 5) if enrolled(I).
limit(I, 3) if enrolled(I).
"""
POINTS = (
    'poll_s = 1\n[modbus]\nlisten = "127.0.0.1:5020"',
    '[[measurement]]\nname = "rating"\nrelation = "inverter"\nkey = ["i0"]\ncolumn = "rated_kw"\nmodbus = 2',
    '[[measurement]]\nname = "limit"\nrelation = "limit"\nkey = ["i0"]\ncolumn = "kw"\nmodbus = 4',
)


def story(poletop):
    cluster = Grid(poletop, f"--operator vpp=administer,program:{NAME},fact:enrolled")
    cluster.deployed("voltage", program("program voltage.", VOLTAGE))
    cluster.scada(*POINTS)
    master = ModbusMaster()

    def points():
        return master.number(2), master.number(4)

    needs(lambda: points() == (10, 10), "the points", gap=0.3)
    cluster.deployed(NAME, MARKET, role="vpp")
    until(lambda: points() != (10, 10), 6, 0.3)
    if not until(lambda: points() == (10, 10), 10, 0.3):
        cluster.show("watch inverter --once")
        yield f"i0 has all its 10 kW, but SCADA has {points()}"


main(story)
