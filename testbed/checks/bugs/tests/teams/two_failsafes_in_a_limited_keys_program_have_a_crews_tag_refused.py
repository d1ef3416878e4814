"""`market`, deployed by a limited key, has an output of its own, with one fail-safe for enrolled inverters and another for tagged ones. It is
accepted, since nothing is tagged. A crew then tags an enrolled inverter, which would have two fail-safes. Halting `market` does not cure that, so
the tag is refused, and the inverter stays at 10 kW.

Right: one program's fault blocks no other's fact. The tag is saved, and holds i0 at 0.
--without: the first fail-safe leaves out tagged inverters.
"""

from common import LIMIT, Grid, program
from rig.story import WITHOUT, main, until

MAIN = """fact tag(inverter) at inverter.
failsafe limit(I, 2) if inverter(I, _, _).
limit(I, R) if inverter(I, _, R).
limit(I, 0) if tag(I).
"""
MARKET = f"""fact tag(inverter) at inverter.
fact enrolled(inverter) at inverter.
output bid(inverter; kw: number) at inverter.
failsafe bid(I, 1) if inverter(I, _, _), enrolled(I){", not tag(I)" * WITHOUT}.
failsafe bid(I, 0) if tag(I).
bid(I, 5) if enrolled(I), not tag(I).
"""


def story(poletop):
    cluster = Grid(poletop, "--operator vpp=administer,program:market,fact:enrolled")
    cluster.deployed("main", program("", MAIN, LIMIT))
    cluster.deployed("market", program("program market.", MARKET, ""), "--yes --leave bid=unwritten", "vpp")
    cluster.must("put enrolled inverter=i0", "vpp")
    cluster.await_limits(10, 10, 10)
    done = cluster.show("put tag inverter=i0")
    if not until(lambda: cluster.limits()[0] == 0, 5):
        yield f"the crew's tag exits with {done.returncode}, and the limits are {cluster.limits()}: {done.said.splitlines()[0]}"


main(story)
