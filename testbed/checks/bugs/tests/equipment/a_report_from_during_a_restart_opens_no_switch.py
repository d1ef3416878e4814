"""A slow meter reports 1.2 pu while its gateway is restarting. Its driver sends that report when the gateway is back, with its true time,
as the manual asks. A leased limit is cut on it. But a `hold` output takes any report from before the start for one that it has acted on,
so the switch is not opened until the meter's next report, which may be ten minutes away.

Right: the switch is opened, since the report has never acted.
--without: the report comes just after the restart.
"""

from time import sleep

from rig.cluster import Cluster
from rig.equipment import Equipment, send
from rig.story import WITHOUT, background, main, needs, now, until

PROGRAM = """lease 10 s.
table  bus(id; controller)             at controller.
input  voltage(bus; pu: number)        at bus fresh 11 min.
output closed(bus; on: 0..1)           at bus hold.
output limit(bus; kw: number)          at bus take min.
failsafe limit(B, 1.5) if bus(B, _).
closed(B, 0) if voltage(B, V), V > 1.1.
limit(B, 5) if voltage(B, _).
limit(B, 0) if voltage(B, V), V > 1.1.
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
    needs(lambda: driver.report(1.0) or until(lambda: driver.computed("bus/b") == 5, 2), "control")

    cluster.stop("bus/b")
    if not WITHOUT:
        driver.report(1.2)
    sleep(1)
    cluster.start("bus/b")
    if WITHOUT:
        started = now()
        needs(lambda: driver.last("bus/b")["at"] > started, "the gateway")
        sleep(1)
        driver.report(1.2)
    needs(lambda: driver.computed("bus/b") == 0, "the cut")
    if not until(lambda: driver.value("bus/b", "closed") == 0, 10):
        return "10 s after the limit was cut for 1.2 pu, the switch has had no command"


main(story)
