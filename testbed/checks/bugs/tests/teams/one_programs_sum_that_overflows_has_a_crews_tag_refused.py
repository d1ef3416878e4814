"""`market`, deployed by a limited key, declares `main`'s fact `tag`, and sums a huge number for each tagged inverter. The second tag makes
that sum overflow. No halt cures that, so the crew's `put` is refused, and the inverter stays at 10 kW.

Right: a limited key does harm only by tightening. The tag is saved, and holds i1 at 0.
--without: the number is small.
"""

from common import Grid, program
from rig.story import WITHOUT, main, until

MAIN = """fact tag(inverter) at inverter.
failsafe limit(I, 2) if inverter(I, _, _).
limit(I, R) if inverter(I, _, R).
limit(I, 0) if tag(I).
"""
MARKET = f"""fact tag(inverter) at inverter.
failsafe limit(I, 10) if inverter(I, _, _).
lost(sum 0) if inverter(_, _, _).
lost(sum {1 if WITHOUT else 900_000_000_000}) if tag(_).
limit(I, 10) if inverter(I, _, _), lost(N), N >= 0.
"""


def story(poletop):
    cluster = Grid(poletop, "--operator vpp=administer,program:market", "direct", (1, 1))
    cluster.deployed("main", program("", MAIN))
    cluster.deployed("market", program("program market abstains.", MARKET), role="vpp")
    cluster.must("put tag inverter=i0 --timeout 60s")
    cluster.await_limits(0, 10)
    done = cluster.show("put tag inverter=i1 --timeout 60s")
    if not until(lambda: cluster.limits()[1] == 0, 5):
        yield f"the crew's tag exits with {done.returncode}, and the limits are {cluster.limits()}: {' '.join(done.said.splitlines()[:2])}"


main(story)
