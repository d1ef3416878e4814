"""Two of three keepers are down, so nothing can be saved, but the third passes a stop on. An IEC 104 master sets a
fact, and half a second later turns the stop point on. The inverters should stop at once, as they do for `poletop
stop`. With --without, the master sends only the stop.
"""

import socket
import struct
import time

from rig.grids.farm import Farm
from rig.story import WITHOUT, background, main, needs, time_until, write

POINTS = """[iec104]
listen = "127.0.0.1:2404"
[[command]]
name = "cap"
fact = "cap"
row = { inverter = "i0_0" }
column = "kw"
range = [0.0, 5.0]
ioa = 5001
[[stop]]
name = "stop"
ioa = 6001
"""


def story(poletop):
    c = Farm(poletop)
    c.simple()
    write("points.toml", POINTS)
    c.spawn("scada", ["scada", "points.toml"], "operate")
    needs(lambda: "IEC 104" in c.log("scada"), "the outstation")
    link, sent = socket.create_connection(("127.0.0.1", 2404)), [0]
    link.sendall(bytes.fromhex("680407000000"))

    def command(kind, ioa, body):
        asdu = struct.pack("<BBBBH", kind, 1, 6, 0, 1) + ioa.to_bytes(3, "little") + body
        link.sendall(struct.pack("<BBHH", 0x68, 4 + len(asdu), sent[0] << 1, 0) + asdu)
        sent[0] += 1

    def listen():
        stream = link.makefile("rb")
        while head := stream.read(2):
            frame = stream.read(head[1])
            if len(frame) > 4 and frame[4] in (45, 50):
                print(
                    "the master is told:",
                    "the stop" if frame[4] == 45 else "the fact",
                    "is refused" if frame[6] & 0x40 else "is confirmed",
                )

    background(listen)
    c.kill("s2", "s3")
    time.sleep(6)
    needs(lambda: c.all_hold(5), "every inverter at 5")
    if not WITHOUT:
        command(50, 5001, struct.pack("<fB", 4, 0))
        time.sleep(0.5)
    print("the master gives the stop")
    command(45, 6001, b"\x01")
    took = time_until(lambda: c.all_hold(0), 30)
    print(f"every inverter was at 0 after {took:.2f} s" if took else "30 s later no inverter has stopped")
    time.sleep(1)
    print(c.log("scada")[-900:])
    return took is None or took > 5


main(story)
