"""Under `lease 10 min`, a board that has a gateway and a socket client with `own_timer` loses power, with its inverter. It is back
before its link to the hosts is. The client starts afresh, so it has no setpoint and knows no fail-safe, and it says that its inverter
has no limit. The gateway takes it to be still running the last lease, and tells it nothing for ten minutes. The inverter had been cut
to 0.5 kW, its fail-safe is 1.5 kW, and it runs at 5 kW.

Right: a gateway that has no fresh inputs writes the fail-safe (Q4, Q20), as it does to a SunSpec inverter that shows no setpoint.
With --without, the client does not say `own_timer`.
"""

from rig.cluster import Cluster
from rig.equipment import Equipment
from rig.links import drop
from rig.story import WITHOUT, main, needs, until

PROGRAM = """lease 10 min.
table  bus(id; controller)         at controller.
table  inverter(id; bus)           at bus.
input  voltage(bus; pu: number)    at bus.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1.5) if inverter(I, _).
limit(I, 5)   if inverter(I, B), voltage(B, _).
limit(I, 0.5) if inverter(I, B), voltage(B, V), V > 1.05.
"""


class Driver(Equipment):
    """It applies the fail-safe when a lease ends. Its inverter starts with no limit."""

    has_own_timer = not WITHOUT

    def __init__(self, cluster):
        super().__init__(cluster, "bus/b", ["bus/b", "inverter/i1"], self.read)

    def kw(self):
        held = self.held("inverter/i1")
        return 5 if held is None else held

    def read(self):
        return {("bus/b", "voltage"): {"pu": 1.08}, ("inverter/i1", "power"): {"kw": self.kw(), "limit_kw": self.kw()}}


def story(poletop):
    cluster = Cluster(poletop, poles=[])
    cluster.init(bus=["id,controller", "b,s1"], inverter=["id,bus", "i1,b"])
    cluster.configure("bus/b", listen="127.0.0.1:7500")
    cluster.start(*cluster.controllers, "bus/b")
    driver = Driver(cluster)
    cluster.deploy(PROGRAM)
    needs(lambda: driver.computed("inverter/i1") == 0.5, "the cut")
    cluster.must("status")
    until(lambda: False, 2)

    driver.is_on = False
    cluster.kill("bus/b")
    drop("udp sport 7500", "udp dport 7500")
    driver = Driver(cluster)
    cluster.start("bus/b")
    needs(lambda: driver.lags, "the new client's first reading")
    if not until(lambda: driver.kw() <= 1.5, 20):
        return f"20 s after the start the inverter runs at {driver.kw()} kW, and its client has been sent {driver.writes}"


main(story)
