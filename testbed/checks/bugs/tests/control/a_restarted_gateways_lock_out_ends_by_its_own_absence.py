"""An `optional kept` state has locked i0 out, and another rule sets it only while it has not. With no leader, b0 restarts on its
own sound disk. The state is then missing, which must not pass for the end of the lock-out.

--without: b0 does not restart.
"""

from time import sleep

from rig.grids.latches import Latches
from rig.story import WITHOUT, main, needs

PROGRAM = """state mode(inverter; x: 0..2 starts 0) at inverter optional kept.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
next mode(I, 2) if inverter(I, B), voltage(B, V), V > 1.1.
next mode(I, 1) if inverter(I, B), voltage(B, V), V < 1.05, not mode(I, 2).
limit(I, 5) if inverter(I, _).
limit(I, 0) if mode(I, 2).
"""


def story(poletop):
    cluster = Latches(poletop, PROGRAM)
    cluster.drive(1.2, 0)
    cluster.kill("s0", "s1")
    sleep(2)
    if not WITHOUT:
        cluster.kill("bus/b0")
        cluster.start("bus/b0")
    sleep(10)
    cluster.start("s0", "s1")
    cluster.await_leader()
    sleep(3)
    needs(lambda: cluster.record.computed("inverter/i0") is not None, "control again")
    if cluster.record.computed("inverter/i0") == 5:
        yield "it was locked out, and i0 has 5 kW by rule"


main(story)
