"""`main` has the view `normal`, of the buses whose voltage is in order. A limited key deploys `market`, which reads the same input with `fresh 1 h`. A
sensor dies, and `main` rightly fails its inverter safe. But `watch main.normal` goes on listing that bus, in no doubt, by a reading that `main` does not accept.

Right: another program changes no tool's answer about this one. The bus is absent, and named as in doubt.
--without: `market` has no `fresh`.
"""

from time import sleep

from common import Grid, program
from rig.story import WITHOUT, main

MAIN = """input voltage(bus; pu: number) at bus.
failsafe limit(I, 2) if inverter(I, _, _).
normal(B) if voltage(B, V), V < 1.05.
limit(I, R) if inverter(I, B, R), normal(B).
"""
MARKET = f"""input voltage(bus; pu: number) at bus{"" if WITHOUT else " fresh 1 h"}.
failsafe limit(I, 10) if inverter(I, _, _).
limit(I, 10) if inverter(I, B, _), voltage(B, V), V < 2.
"""


def story(poletop):
    cluster = Grid(poletop, "--operator vpp=administer,program:market")
    cluster.deployed("main", program("", MAIN))
    cluster.deployed("market", program("program market abstains.", MARKET), role="vpp")
    cluster.await_limits(10, 10, 10)
    cluster.volts(0, None)
    cluster.await_limits(2, 10, 10)
    sleep(6)
    said = cluster.show("watch main.normal --once").said
    if "b0" in said.split() and "IN DOUBT" not in said:
        yield "6 s after main has failed i0 safe for want of b0's voltage, `watch main.normal` lists b0, in no doubt"


main(story)
