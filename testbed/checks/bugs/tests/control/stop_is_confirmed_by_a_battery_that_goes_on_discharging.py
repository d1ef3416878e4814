"""A battery is in its local mode. Its register for `discharge` keeps what it is written, and its own `power(kw)` shows that it goes on giving 5 kW.
The stop says that it has confirmed, and exits with 0. An inverter that did so would be contradicted.

--without: the same device's output is `limit`.
"""

from rig.cluster import Cluster
from rig.modbus import Device, mapped
from rig.story import WITHOUT, main, needs, now, until

OUTPUT = "limit" if WITHOUT else "discharge"
PROGRAM = f"""table bus(id; controller) at controller.
table battery(id; bus) at bus.
input power(battery; kw: number) at battery.
output {OUTPUT}(battery; kw: number) at battery.
failsafe {OUTPUT}(S, 0) if battery(S, _).
{OUTPUT}(S, 5) if power(S, _).
"""
MAP = f"""signs_of_life = [{{ address = 0 }}]
[input.power]
kw = {{ address = 0, type = "i16", scale = 0.001 }}
[output.{OUTPUT}]
address = 1
type = "i16"
scale = 0.001
"""


class Battery(Device):
    def read(self, address, count):
        self.registers[0] = 5000 + int(now() * 20) % 37
        return super().read(address, count)


def story(poletop):
    cluster, battery = Cluster(poletop, poles=["p1"]), Battery()
    cluster.init(bus=["id,controller", "b,p1"], battery=["id,bus", "bat,b"])
    cluster.wire("bus/b", mapped("bat", battery.place, MAP, "battery"))
    cluster.start(*cluster.controllers, "bus/b")
    cluster.deploy(PROGRAM)
    needs(lambda: battery.registers.get(1) == 5000, "control")
    cluster.show("stop --reason fire")
    needs(lambda: battery.registers[1] == 0, "the stop")
    if until(lambda: cluster.show("overrides stop").returncode == 0, 5, 2):
        return "the stop is confirmed, while the battery says that it gives 5 kW"
    return None


main(story)
