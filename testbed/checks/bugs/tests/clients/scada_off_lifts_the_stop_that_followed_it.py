"""An IEC 104 master sets a fact, turns the stop off, and half a second later turns it on again. The outstation is paused
meanwhile, so it reads all three at once. Each is confirmed, and the inverters run: the off is carried out last. With
--without the outstation goes on just before the on is sent.
"""

import signal
import socket
import struct
from time import sleep

from rig.grids.coop import RULES, bench
from rig.story import WITHOUT, background, main, needs, until

CAP = "fact cap(inverter; kw: number) at inverter.\nlimit(I, Kw) if cap(I, Kw).\n"
POINTS = """iec104 = { listen = "127.0.0.1:2404" }
stop = [{ name = "stop", ioa = 1 }]
command = [{ name = "cap", fact = "cap", row = { inverter = "i1" }, column = "kw", range = [0, 8], ioa = 2 }]"""
SINGLE, FLOAT, CONFIRMED = 45, 50, 7


class Master:
    def __init__(self):
        self.link, self.sent, self.confirmed = socket.create_connection(("127.0.0.1", 2404)), 0, []
        self.link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.link.sendall(bytes([0x68, 4, 7, 0, 0, 0]))
        background(self.listen)

    def send(self, kind, ioa, body):
        frame = struct.pack("<HHBBBBHHB", 2 * self.sent, 0, kind, 1, 6, 0, 1, ioa, 0) + body
        self.link.sendall(bytes([0x68, len(frame)]) + frame)
        self.sent += 1

    def listen(self):
        incoming = self.link.makefile("rb")
        while head := incoming.read(2):
            frame = incoming.read(head[1])
            if frame[4:7] == bytes([SINGLE, 1, CONFIRMED]):
                self.confirmed.append("on" if frame[-1] else "off")


def story(poletop):
    c, units = bench(poletop, rules=RULES + CAP)
    c.scada(POINTS)
    master = Master()
    master.send(SINGLE, 1, b"\1")
    needs(lambda: master.confirmed and units["i3"].kw == 0, "the stop")
    c.send(signal.SIGSTOP, "scada")
    sleep(0.2)
    master.send(FLOAT, 2, struct.pack("<fB", 4, 0))
    master.send(SINGLE, 1, b"\0")
    if WITHOUT:
        c.send(signal.SIGCONT, "scada")
    sleep(0.5)
    master.send(SINGLE, 1, b"\1")
    c.send(signal.SIGCONT, "scada")
    needs(lambda: master.confirmed.count("on") == 2, "the second stop's confirmation")
    sleep(3)
    print("confirmed:", master.confirmed, c.must("overrides"))
    return not until(lambda: units["i3"].kw == 0, 5) and f"the last command was a stop, and i3 has {units['i3'].kw} kW"


main(story)
