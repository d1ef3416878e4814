"""A `kept` count rises by one for each report of a slow meter that is over 1.1 pu. One such report comes. The gateway then restarts, with a
trusted calendar that has been put forward by 3 s, and its driver sends that report again with its true time. It is counted twice.

Right: one report acts only once, whatever the calendars say (Q39, Q22).
--without: the calendar stays as it was.
"""

from time import sleep

from rig.clocks import calendar_ahead
from rig.cluster import Cluster
from rig.equipment import Equipment, send
from rig.story import WITHOUT, background, main, needs, now, until

PROGRAM = """lease 10 s.
table  bus(id; controller)            at controller.
input  voltage(bus; pu: number)       at bus fresh 11 min.
state  steps(bus; n: 0..9 starts 0)   at bus kept.
output limit(bus; kw: number)         at bus take min.
failsafe limit(B, 0) if bus(B, _).
next steps(B, N + 1) if steps(B, N), voltage(B, V), V > 1.1.
next steps(B, N - 1) if steps(B, N), voltage(B, V), V < 0.9.
limit(B, 9 - N) if steps(B, N).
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
    cluster.configure("bus/b", trust_clock=True)
    cluster.start(*cluster.controllers, "bus/b")
    cluster.deploy(PROGRAM)
    driver = Driver(cluster)
    needs(lambda: driver.report(1.0) or until(lambda: driver.computed("bus/b") == 9, 2), "control")
    driver.report(1.2)
    needs(lambda: driver.computed("bus/b") == 8, "one step")
    sleep(2)

    cluster.stop("bus/b")
    if not WITHOUT:
        cluster.wrappers["bus/b"] = calendar_ahead(3)
    started = now()
    cluster.start("bus/b")
    needs(lambda: driver.last("bus/b")["at"] > started and driver.computed("bus/b"), "control again")
    if until(lambda: driver.computed("bus/b") == 7, 5):
        return "one report of 1.2 pu took the limit from 9 kW to 8, and after the restart to 7"


main(story)
