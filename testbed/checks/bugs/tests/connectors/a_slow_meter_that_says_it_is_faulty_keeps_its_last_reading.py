"""A Modbus meter measures seldom, so its input is declared `fresh 11 min`, as docs/drivers.md advises. Its map has a `health` point, outside whose range
"every input is missing". The meter then says that it has failed. The driver only stops sending samples, and never withdraws the last.
So the gateway goes on giving full power on a reading that its own meter has disowned, for the rest of the 11 minutes, and `watch` shows it as sound.
By the code, the same holds for a value outside `min` and `max`, a `no_value`, and a SunSpec inverter that is off or faulted. The MQTT driver does withdraw.

Right: the input is missing within a second or two, and the inverter fails safe.
With --without, the input has no `fresh`.
"""

import time

from rig.cluster import Cluster
from rig.equipment import Equipment
from rig.modbus import Device, mapped
from rig.story import WITHOUT, background, main, needs, until

PROGRAM = f"""table  bus(id; controller)         at controller.
table  inverter(id; bus)           at bus.
input  voltage(bus; pu: number)    at bus {"" if WITHOUT else "fresh 11 min"}.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 0) if inverter(I, _).
limit(I, 5) if inverter(I, B), voltage(B, V), V <= 1.05.
"""
MAP = """signs_of_life = [{ address = 2 }]
health = [{ address = 1, min = 1, max = 1 }]
input.voltage.pu = { address = 0, scale = 0.001 }
"""


def story(poletop):
    cluster, meter = Cluster(poletop, poles=[]), Device({0: 1000, 1: 1, 2: 1})

    def flicker():
        while True:
            meter.registers[2] = meter.registers[2] % 1000 + 1
            time.sleep(0.1)

    background(flicker)
    cluster.init(bus=["id,controller", "b,s1"], inverter=["id,bus", "i1,b"])
    cluster.wire("bus/b", mapped("b", meter.place, MAP, "bus"))
    cluster.start(*cluster.controllers, "bus/b")
    equipment = Equipment(cluster, "bus/b", ["inverter/i1"], dict)
    cluster.deploy(PROGRAM)
    needs(lambda: equipment.computed("inverter/i1") == 5, "the limit")
    meter.registers[1] = 7
    has_failed_safe = until(lambda: equipment.held("inverter/i1") == 0, 30)
    cluster.show("watch voltage --once")
    if not has_failed_safe:
        yield f"30 s after the meter's `health` went out of range, the inverter still has {equipment.state('inverter/i1')}"


main(story)
