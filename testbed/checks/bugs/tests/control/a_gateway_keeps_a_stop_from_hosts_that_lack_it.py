"""The poles and the gateway of b1 lose their link to the substation, and the poles go on serving b1. The gateway of b0 still reaches both.
A stop is saved, and reaches b0. It never reaches the poles, so i1 runs on at full power by rule, for as long as the link is down.

Right: b0 offers the stop to the poles, which give it to b1. That took 1.8 s before a gateway acknowledged a change to one host alone.
--without: the poles keep their link.
"""

from time import sleep

from rig.grids.three_buses import ThreeBuses
from rig.story import WITHOUT, main, needs, now, until

PROGRAM = """output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
limit(I, 5) if inverter(I, B), voltage(B, _).
"""


def story(poletop):
    cluster = ThreeBuses(poletop, PROGRAM, [1.0] * 3)
    needs(lambda: all(cluster.record.computed(it) == 5 for it in cluster.inverters), "control")
    sleep(3)
    cluster.cut(["s0", "s1", "s2"], ["bus/b1"] if WITHOUT else ["bus/b1", "p0", "p1"])
    sleep(4)
    began = now()
    cluster.show("stop --timeout 5s")
    needs(lambda: cluster.record.held("inverter/i0") == 0, "the stop at b0")
    until(lambda: cluster.record.held("inverter/i1") == 0, 15)
    print(cluster.writes("inverter/i1", began))
    state = cluster.record.state("inverter/i1")
    return state[0] != 0 and f"{now() - began:.0f} s after the stop, i1 still has {state}"


main(story)
