"""A `kept` latch has tripped and been reset. Later its slow meter reports 1.2 pu while its gateway is restarting, and the driver sends that
report when the gateway is back, with its true time. The rules compute from it. But a row that has been set before takes any report from
before the start for one that it has acted on. So the latch does not trip, and the inverter is given full power on a reading of 1.2 pu.

Right: the latch trips, since the report has never acted (Q17, Q39).
--without: the report comes just after the restart.
"""

from time import sleep

from rig.cluster import Cluster
from rig.equipment import Equipment, send
from rig.story import WITHOUT, background, main, needs, now, until

PROGRAM = """lease 10 s.
table  bus(id; controller)             at controller.
input  voltage(bus; pu: number)        at bus fresh 11 min.
state  tripped(bus; on: 0..1 starts 0) at bus kept.
output limit(bus; kw: number)          at bus take min.
failsafe limit(B, 1.5) if bus(B, _).
next tripped(B, 1) if voltage(B, V), V > 1.1.
next tripped(B, 0) if voltage(B, V), V < 0.9.
limit(B, 5) if voltage(B, _).
limit(B, 0) if tripped(B, 1).
"""


class Driver(Equipment):
    """It sends its last report again on each connection."""

    last_report = None

    def __init__(self, cluster):
        super().__init__(cluster, "bus/b", ["bus/b"], dict)

    def report(self, pu):
        self.last_report = {"taken": now(), "readings": [{"device": "bus/b", "input": "voltage", "values": {"pu": pu}}]}

    def _talk(self, link):
        send(link, type="offer", devices=self.devices)
        listener, sent = background(self._listen, link), None
        while listener.is_alive():
            if sent is not self.last_report:
                sent = self.last_report
                send(link, type="readings", **sent)
            sleep(0.02)


def story(poletop):
    cluster = Cluster(poletop, poles=[])
    cluster.init(bus=["id,controller", "b,s1"])
    cluster.start(*cluster.controllers, "bus/b")
    cluster.deploy(PROGRAM)
    driver = Driver(cluster)
    sleep(2)
    for pu, kw in (1.0, 5), (1.2, 0), (0.8, 5):
        needs(lambda pu=pu, kw=kw: driver.report(pu) or until(lambda: driver.computed("bus/b") == kw, 2), f"a limit of {kw}")
    driver.report(1.0)
    sleep(1)

    cluster.stop("bus/b")
    if not WITHOUT:
        driver.report(1.2)
    sleep(1)
    cluster.start("bus/b")
    if WITHOUT:
        started = now()
        needs(lambda: driver.last("bus/b")["at"] > started, "the gateway")
        driver.report(1.2)
    if not until(lambda: driver.held("bus/b") == 0, 12):
        return f"12 s after the restart the latch has not tripped, and the limit is {driver.state('bus/b')}"


main(story)
