"""A socket client reads its inverter's limit back at once, and its power every five minutes. The last power, 0 kW, is from before the stop.
The inverter then makes 4 kW, and stores the limit of 0 without obeying it. The stop is confirmed, on a power that was measured before it.

Right: a device confirms only if its power agrees (Q106), and a power from before the stop shows nothing.
With --without, the client reads the power five times a second.
"""

from time import sleep

from rig.cluster import Cluster
from rig.equipment import Equipment
from rig.story import WITHOUT, main, needs

PROGRAM = """lease 60 s.
table  bus(id; controller)         at controller.
table  inverter(id; bus)           at bus.
input  power(inverter; kw: number) at inverter fresh 11 min.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1.5) if inverter(I, _).
limit(I, 5) if power(I, Kw), Kw < 9.
"""


class Driver(Equipment):
    kw = 0

    def __init__(self, cluster):
        super().__init__(cluster, "bus/b", ["inverter/i1"], self.read)

    def read(self):
        return {("inverter/i1", "power"): {"kw": self.kw}} if WITHOUT or len(self.lags) == 1 else {}

    def statuses(self):
        held = self.held("inverter/i1")
        return [] if held is None else [{"device": "inverter/i1", "output": "limit", "value": held}]


def story(poletop):
    cluster = Cluster(poletop, poles=[])
    cluster.init(bus=["id,controller", "b,s1"], inverter=["id,bus", "i1,b"])
    cluster.start(*cluster.controllers, "bus/b")
    cluster.deploy(PROGRAM)
    sleep(3)
    driver = Driver(cluster)
    needs(lambda: driver.computed("inverter/i1") == 5, "control")
    driver.kw = 4
    sleep(3)
    if cluster.show("stop --timeout 5s").returncode == 0:
        return "the stop is confirmed, and the inverter makes 4 kW"


main(story)
