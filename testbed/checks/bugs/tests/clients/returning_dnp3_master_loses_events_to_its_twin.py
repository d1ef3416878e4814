"""Two DNP3 masters share their addresses. The first one's link ends before it has spoken again since the second connected.
It is back in seconds, and has lost the events of those, with no flag of a restart or an overflow. With --without, it polls
once after the second has connected.
"""

from time import sleep

from rig.dnp3 import CLEAR_RESTART, EVERYTHING, READ, WRITE, Dnp3Master
from rig.grids.coop import RULES, bench
from rig.story import WITHOUT, main

POINTS = """poll_s = 1
dnp3 = [{ listen = "127.0.0.1:20000" }]
indication = [{ name = "f1 high", relation = "high", key = ["f1"], dnp3 = 0 }]"""


def started():
    master = Dnp3Master(20000)
    for _ in range(2):
        sleep(1)
        master.call(WRITE, CLEAR_RESTART)
        master.call(READ, EVERYTHING)
    return master


def story(poletop):
    c, units = bench(poletop, rules=RULES + "high(F) if peak(F, V), V > 1.05.\n")
    c.scada(POINTS)
    first, second = started(), started()
    if WITHOUT:
        first.binary_events()
    first.close()
    for pu in 1080, 1000:
        units["b1"].registers[1] = pu
        sleep(3.5)
        print("the second:", second.binary_events())
    first.connect()
    got = [value for _, value in first.binary_events()]
    is_told = first.has_seen_a_restart() or first.indications[1] & 0x08
    return got[-2:] != [1, 0] and not is_told and f"the first got {got} for [1, 0], and no flag"


main(story)
