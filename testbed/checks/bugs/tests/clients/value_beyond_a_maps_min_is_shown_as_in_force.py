"""A register map has `min = 1`, so its gateway writes a tagged inverter 1 kW. `watch`, `why` and SCADA show a sound 0, and
`status` shows no trouble. With --without the map has no `min`.
"""

from time import sleep

from rig.equipment import Client
from rig.grids.street import WITH_TAGS, street
from rig.modbus import Device, ModbusMaster, mapped
from rig.story import WITHOUT, main, needs

POINTS = """modbus = { listen = "127.0.0.1:5020" }
measurement = [{ name = "i1", relation = "limit", key = ["i1"], column = "kw", modbus = 0 }]
"""


def story(poletop):
    c, inverter = street(poletop, 1), Device()
    register_map = "[output.limit]\naddress = 0\nscale = 0.001\n" + ("" if WITHOUT else "min = 1")
    c.wire("bus/b1", mapped("i1", inverter.place, register_map))
    Client(c, "bus/b1", {("bus/b1", "voltage"): {"pu": 1}})
    c.start(*c.controllers, "bus/b1")
    c.deploy(WITH_TAGS)
    needs(lambda: c.rows("limit") == {"i1": [5, "rule"]}, "control", gap=0.3)
    c.must("put tag inverter=i1")
    sleep(8)
    for line in "watch limit --once", "why i1", "status":
        c.show(line)
    c.scada(POINTS)
    has, shown = inverter.registers[0] / 1000, {"watch": c.rows("limit")["i1"][0], "SCADA": ModbusMaster().number(0)}
    return [f"i1 holds {has} kW, and {it} shows {kw}" for it, kw in shown.items() if kw not in (None, has)]


main(story)
