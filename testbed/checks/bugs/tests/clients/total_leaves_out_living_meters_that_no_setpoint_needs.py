"""Four living meters report 10 kW each as optional readings, which only a view for the control room reads. Three are at buses
with no inverter. `watch` and SCADA give a short total as sound, for good, with no fault at all.
With --without each bus has an inverter, so that its gateway has work.
"""

from time import sleep

from rig.grids.loads import loads
from rig.modbus import ModbusMaster
from rig.story import WITHOUT, main


def story(poletop):
    c = loads(poletop, inverters=4 if WITHOUT else 1)
    c.scada('modbus = { listen = "127.0.0.1:5020" }', 'measurement = [{ name = "t", relation = "total", column = "sum_kw", modbus = 0 }]')
    master = ModbusMaster()
    sleep(15)
    for line in "watch load --once", "watch total --once", "status", "scada scada.toml --check", "check program.rules --grid cluster/grid":
        c.show(line)
    return (shown := master.number(0)) not in (40, None) and f"SCADA gives a valid total of {shown}, and it is 40"


main(story)
