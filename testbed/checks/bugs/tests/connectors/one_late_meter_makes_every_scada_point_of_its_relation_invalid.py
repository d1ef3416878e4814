"""A SCADA master reads the voltages of two buses that have nothing to do with each other. b1's sensor reports five times a second. b2's meter is slow, and
its input is declared `fresh` so that one report can be lost. The outstation asks for all points of one relation in one question, and dates them all by
the oldest reading in the answer. So once b2's reading is older than `stale_s`, b1's point turns invalid too, though its reading is 0.2 s old.
By the code, and not played here, a DNP3 event of b1's bears the time of b2's reading.

Right: only a value that is itself older than `stale_s` is invalid, and an event has the time of the oldest reading behind it.
With --without, the file has no point for b2.
"""

import math
import socket
import struct
import time

from rig.cluster import Cluster
from rig.equipment import Client, Equipment
from rig.story import WITHOUT, main, needs

PROGRAM = """lease 60 s.
table  bus(id; controller)      at controller.
input  voltage(bus; pu: number) at bus optional fresh 11 min.
output limit(bus; kw: number)   at bus take min.
failsafe limit(B, 1.5) if bus(B, _).
limit(B, 5) if voltage(B, _).
"""


def story(poletop):
    cluster = Cluster(poletop, poles=[])
    cluster.init(bus=["id,controller", "b1,s1", "b2,s2"])
    cluster.start(*cluster.controllers, "bus/b1", "bus/b2")
    cluster.deploy(PROGRAM)
    Client(cluster, "bus/b1", {("bus/b1", "voltage"): {"pu": 1.25}})
    Equipment(cluster, "bus/b2", ["bus/b2"], lambda: {("bus/b2", "voltage"): {"pu": 1.0}}, period=300)
    points = [f'[[measurement]]\nname = "b{n}"\nrelation = "voltage"\nkey = ["b{n}"]\ncolumn = "pu"\nmodbus = {2 * n}' for n in (1, 2)]
    cluster.scada('modbus = { listen = "127.0.0.1:5020" }', *points[: 1 if WITHOUT else 2])
    link = socket.create_connection(("127.0.0.1", 5020))

    def read():
        link.sendall(struct.pack(">HHHBBHH", 1, 0, 6, 1, 4, 2, 2))
        return struct.unpack(">f", link.recv(100)[9:13])[0]

    needs(lambda: read() == 1.25, "b1's voltage", 12, 0.5)
    time.sleep(20)
    values = [time.sleep(1) or read() for _ in range(8)]
    print(cluster.rows("voltage"), cluster.log("scada"))
    if all(map(math.isnan, values)):
        yield f"b1's voltage, which is measured five times a second, reads as {values}"


main(story)
