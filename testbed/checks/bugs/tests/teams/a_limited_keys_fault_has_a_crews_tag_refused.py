"""`market`, deployed by a limited key, declares `main`'s fact `tag`, and divides by the number of its untagged inverters. When a crew tags
the last of those, that static rule faults, and the crew's `put` is refused. The inverter stays at 10 kW.

Right: a limited key does harm only by tightening. The tag is saved and holds i0 at 0, and `market` claims its fail-safe.
--without: the rule has a guard.
"""

from common import Grid, program
from rig.story import WITHOUT, main, until

MAIN = """fact tag(inverter) at inverter.
failsafe limit(I, 2) if inverter(I, _, _).
limit(I, R) if inverter(I, _, R).
limit(I, 0) if tag(I).
"""
MARKET = f"""fact tag(inverter) at inverter.
fact enrolled(inverter) at inverter.
failsafe limit(I, 10) if enrolled(I).
free(sum 0) if inverter(_, _, _).
free(sum 1) if enrolled(I), not tag(I).
limit(I, 10 / N) if enrolled(I), free(N){", N > 0" * WITHOUT}.
"""


def story(poletop):
    cluster = Grid(poletop, "--operator vpp=administer,program:market,fact:enrolled")
    cluster.deployed("main", program("", MAIN))
    cluster.deployed("market", program("program market abstains.", MARKET), role="vpp")
    cluster.must("put enrolled inverter=i0", "vpp")
    cluster.await_limits(10, 10, 10)
    done = cluster.show("put tag inverter=i0")
    if not until(lambda: cluster.limits()[0] == 0, 5):
        yield f"the crew's tag exits with {done.returncode}, and the limits are {cluster.limits()}: {' '.join(done.said.splitlines()[:2])}"


main(story)
