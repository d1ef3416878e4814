"""A DNP3 master sets a whole number of eight digits, as a 32-bit integer. It is the number of an order, made of the
date and a count. The outstation passes every value through a 32-bit float, so 26060701 is saved as 26060700, and confirmed with status 0.
That is the last order's number, so the rules see no new order. By the code, a double loses its digits likewise.

Right: a command is confirmed only if its value was saved (Q164). One that cannot be is refused with status 12.
With --without, the numbers have seven digits.
"""

from rig.cluster import Cluster
from rig.dnp3 import DIRECT, Dnp3Master, analog
from rig.story import WITHOUT, main

PROGRAM = """table  bus(id; controller)        at controller.
fact   order(bus; number: number) at bus.
output limit(bus; kw: number)     at bus take min.
failsafe limit(B, 0) if bus(B, _).
limit(B, 5) if order(B, _).
"""
POINTS = """dnp3 = [{ listen = "127.0.0.1:20000" }]
command = [{ name = "order", fact = "order", row = { bus = "b" }, column = "number", range = [0, 2000000000], dnp3 = 0 }]"""
INTEGER = 1


def story(poletop):
    cluster = Cluster(poletop, poles=[])
    cluster.init(bus=["id,controller", "b,s1"])
    cluster.start(*cluster.controllers)
    cluster.deploy(PROGRAM)
    cluster.scada(POINTS)
    master = Dnp3Master()
    for sent in (6060700, 6060701, 6060703) if WITHOUT else (26060700, 26060701, 26060703):
        status = master.call(DIRECT, analog(0, sent, INTEGER))[-1]
        saved = cluster.ask("facts")["facts"][0]["row"]["number"]
        if status == 0 and float(saved) != sent:
            yield f"{sent} was confirmed, and the fact has {saved}"


main(story)
