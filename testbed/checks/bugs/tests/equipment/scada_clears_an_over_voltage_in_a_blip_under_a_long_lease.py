"""Under `lease 10 min`, the bus b2 is at 1.08 pu, and its feeder is cut for that. The link of b2's gateway then breaks for a few seconds.
The hosts rightly go on counting its reading, and the cut stays. But `watch` gives an `optional` reading up after 2 s under any lease.
So SCADA shows the feeder's over-voltage as off and its highest voltage as 1.0 pu, both valid, while the rules still act on 1.08.

Right: a value that could depend on something unheard is in doubt, and so invalid (Q163, Q184), for as long as the rules count it.
With --without, the link stays well.
"""

from time import sleep

from rig.cluster import Cluster
from rig.equipment import Client
from rig.links import drop
from rig.modbus import ModbusMaster
from rig.story import WITHOUT, main, needs, until

PROGRAM = """lease 10 min.
table  feeder(id; controller)      at controller.
table  bus(id; feeder, controller) at controller.
input  voltage(bus; pu: number)    at bus optional.
output limit(bus; kw: number)      at bus take min.
failsafe limit(B, 1.5) if bus(B, _, _).
peak(F, max V) if bus(B, F, _), voltage(B, V).
over(F) if peak(F, V), V > 1.05.
limit(B, 5)   if bus(B, _, _), voltage(B, _).
limit(B, 0.5) if bus(B, F, _), over(F).
"""
POINTS = """poll_s = 1
modbus = { listen = "127.0.0.1:5020" }
measurement = [{ name = "peak", relation = "peak", key = ["f1"], column = "max_v", modbus = 0 }]
indication = [{ name = "over", relation = "over", key = ["f1"], modbus = 2 }]"""


def story(poletop):
    cluster = Cluster(poletop, poles=[])
    cluster.init(feeder=["id,controller", "f1,s1"], bus=["id,feeder,controller", "b1,f1,s1", "b2,f1,s1"])
    cluster.configure("bus/b2", listen="127.0.0.1:7500")
    cluster.start(*cluster.controllers, "bus/b1", "bus/b2")
    for bus, pu in ("bus/b1", 1.0), ("bus/b2", 1.08):
        Client(cluster, bus, {(bus, "voltage"): {"pu": pu}})
    cluster.deploy(PROGRAM)
    cluster.scada(POINTS)
    master = ModbusMaster()
    needs(lambda: cluster.record.computed("bus/b1") == 0.5 and master.indication(2) == 1, "the cut, and its indication")
    if not WITHOUT:
        drop("udp sport 7500", "udp dport 7500")
    if until(lambda: master.indication(2) == 0, 10):
        sleep(3)
        cluster.show("watch over --once")
        cluster.show("why b1")
        needs(lambda: cluster.record.computed("bus/b1") == 0.5, "the cut stay", 0)
        return f"the rules still cut f1 for 1.08 pu, and SCADA has over = {master.indication(2)} and peak = {master.number(0)}"


main(story)
