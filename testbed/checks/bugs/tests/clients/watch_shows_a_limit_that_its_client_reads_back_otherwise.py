"""An inverter on the socket keeps a limit of 100 kW whatever it is sent, and its client says so in each reading. Under a cap,
`watch` and SCADA show a limit of 0 as in force and sound, and `status` has nothing to tell. A Modbus device would be
`unwritten` after 2 s. With --without the inverter takes its limit.
"""

from time import sleep

from rig.cluster import Cluster
from rig.equipment import Equipment
from rig.grids.capped import capped
from rig.modbus import ModbusMaster
from rig.story import WITHOUT, main, needs

POINTS = """modbus = { listen = "127.0.0.1:5020" }
measurement = [{ name = "limit", relation = "limit", key = ["i1"], column = "kw", modbus = 0 }]"""


def story(poletop):
    c, power = Cluster(poletop, poles=()), {"kw": 0, "limit_kw": 100}
    c.init(bus=["id,controller", "b1,s1"], inverter=["id,bus", "i1,b1"])
    c.start(*c.controllers, "bus/b1")
    Equipment(c, "bus/b1", ["inverter/i1"], lambda: {("inverter/i1", "power"): power})
    c.deploy(capped(1))
    needs(lambda: c.rows("limit") == {"i1": [100, "rule"]}, "control", gap=0.3)
    c.must("put cap inverter=i1 kw=0")
    if WITHOUT:
        power["limit_kw"] = 0
    c.scada(POINTS)
    sleep(8)
    c.show("status")
    shown, served = c.rows("limit")["i1"], ModbusMaster().number(0)
    is_wrong = power["limit_kw"] != 0 and 0 in (shown[0], served)
    return is_wrong and f"watch shows {shown} and SCADA {served}, while the client reads back {power['limit_kw']} kW"


main(story)
