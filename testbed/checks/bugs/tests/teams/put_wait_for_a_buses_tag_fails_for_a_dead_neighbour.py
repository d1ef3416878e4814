"""A crew tags bus b0 with `put --wait`. Its inverter goes to 0 at once, and reads that back. The gateway of b1, on the same feeder, is dead.
The tag cannot affect b1's inverter, but the command waits for it, and exits with 4.

Right: it exits with 0.
--without: the tag is on the inverter.
"""

from common import Grid, program
from rig.story import WITHOUT, main

OF, WHICH = ("inverter", "i0") if WITHOUT else ("bus", "b0")
RULES = f"""fact tag({OF}) at {OF}.
input voltage(bus; pu: number) at bus optional.
failsafe limit(I, 2) if inverter(I, _, _).
over(F) if voltage(B, V), bus(B, F, _), V > 1.1.
limit(I, R) if inverter(I, _, R).
limit(I, 1) if inverter(I, B, _), bus(B, F, _), over(F).
limit(I, 0) if {"tag(I)" if WITHOUT else "inverter(I, B, _), tag(B)"}.
"""


def story(poletop):
    cluster = Grid(poletop, links="direct", feeders=(1, 1))
    cluster.deployed("main", program("", RULES))
    cluster.await_limits(10, 10)
    cluster.kill("bus/b1")
    done = cluster.show(f"put tag {OF}={WHICH} --wait 10s")
    if done.returncode and "i1" in done.said:
        yield f"i0 has {cluster.limits()[0]} kW, and `put --wait` exits with {done.returncode} for the sake of i1"


main(story)
