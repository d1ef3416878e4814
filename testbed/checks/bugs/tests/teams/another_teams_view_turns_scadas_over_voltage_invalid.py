"""Views are each program's own. SCADA has an indication of `voltage`'s view `high`, by that name, which `scada --check` accepts.
`market`, deployed by a limited key, happens to have a view called `high` too. That is saved with no warning, though a fact of that name would
be refused. The point is invalid from then on, and misses an over-voltage.

Right: the deploy is refused, or the point comes on.
--without: the view has another name.
"""

from common import Grid, program
from rig.modbus import ModbusMaster
from rig.story import WITHOUT, main, needs, until

VOLTAGE = """input voltage(bus; pu: number) at bus.
high(B) if voltage(B, V), V > 1.05.
failsafe limit(I, 2) if inverter(I, _, _).
limit(I, R) if inverter(I, B, R), not high(B).
limit(I, 3) if inverter(I, B, _), high(B).
"""
VIEW = "dear" if WITHOUT else "high"
MARKET = f"""fact price(inverter; cents: number) at inverter.
{VIEW}(I) if price(I, Cents), Cents > 30.
failsafe limit(I, 5) if price(I, _).
limit(I, 3) if price(I, _), not {VIEW}(I).
"""
POINT = '[[indication]]\nname = "b0 over-voltage"\nrelation = "high"\nkey = ["b0"]\nmodbus = 0'


def story(poletop):
    cluster = Grid(poletop, "--operator vpp=administer,program:market,fact:price")
    cluster.deployed("voltage", program("program voltage.", VOLTAGE))
    cluster.scada('poll_s = 1\n[modbus]\nlisten = "127.0.0.1:5020"', POINT)
    master = ModbusMaster()
    needs(lambda: master.indication(0) == 0, "the point", gap=0.3)
    if cluster.add_program("market", program("program market abstains.", MARKET), role="vpp").returncode:
        return
    until(lambda: master.indication(0) is None, 5, 0.3)
    cluster.volts(0, 1.08)
    cluster.await_limits(3, 10, 10)
    if not until(lambda: master.indication(0) == 1, 12, 0.3):
        yield f"b0 is at 1.08 per unit, and its indication is {master.indication(0)}: {cluster.run('watch high --once').said}"


main(story)
