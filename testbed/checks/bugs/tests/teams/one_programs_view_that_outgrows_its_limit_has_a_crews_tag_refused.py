"""`market`, deployed by a limited key, declares `main`'s fact `tag`, and has a static view that counts without end from any tag.
No halt cures that, so the crew's `put` is refused, and the inverter stays at 10 kW.

Right: a limited key does harm only by tightening. The tag is saved, and holds i0 at 0.
--without: the view ends at 10.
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
step(0) if tag(_).
step(N + 1) if step(N){", N < 10" * WITHOUT}.
limit(I, 10) if inverter(I, _, _), not step(-1).
"""


def story(poletop):
    cluster = Grid(poletop, "--operator vpp=administer,program:market", "direct", (1,))
    cluster.deployed("main", program("", MAIN))
    cluster.deployed("market", program("program market abstains.", MARKET), role="vpp")
    cluster.await_limits(10)
    done = cluster.show("put tag inverter=i0 --timeout 25s")
    if not until(lambda: cluster.limits() == [0], 5):
        yield f"the crew's tag exits with {done.returncode}, and i0 has {cluster.limits()[0]} kW: {' '.join(done.said.splitlines()[:2])}"


main(story)
