"""Two DNP3 masters on one machine, or behind one NAT or terminal server, have the same DNP3 address, as the two halves of a
redundant pair do. Both are connected and poll for events. Each event goes to only one of them, with no overflow flag.
With --without only the second is connected.
"""

from time import sleep

from rig.dnp3 import CLEAR_RESTART, EVERYTHING, READ, WRITE, Dnp3Master
from rig.grids.coop import RULES, bench
from rig.story import WITHOUT, main

POINTS = """poll_s = 1
dnp3 = [{ listen = "127.0.0.1:20000" }]
indication = [{ name = "f1 high", relation = "high", key = ["f1"], dnp3 = 0 }]"""


def story(poletop):
    c, units = bench(poletop, rules=RULES + "high(F) if peak(F, V), V > 1.05.\n")
    c.scada(POINTS)
    masters = [Dnp3Master(20000) for _ in range(1 if WITHOUT else 2)]
    for _ in range(2):
        for it in masters:
            it.call(WRITE, CLEAR_RESTART)
            it.call(READ, EVERYTHING)
        sleep(2)
    got = [[] for _ in masters]
    for pu in 1080, 1000, 1080:
        units["b1"].registers[1] = pu
        sleep(3.5)
        for it, events in zip(masters, got, strict=False):
            events += [value for _, value in it.binary_events()]
    print("events of each master:", got, "and their indications:", [it.indications.hex() for it in masters])
    return got[-1][-3:] != [1, 0, 1] and f"a master that was connected throughout got {got[-1]} for [1, 0, 1]"


main(story)
