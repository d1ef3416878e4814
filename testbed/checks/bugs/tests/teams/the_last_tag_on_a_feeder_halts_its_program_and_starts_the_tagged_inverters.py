"""`safety` holds tagged inverters at 0, and shares each feeder's fail-safe among its untagged inverters. `market` claims every inverter, and
also reads `tag`. A crew has tagged i0, and now tags i1, the last of f1. That divides by zero in a `failsafe` rule, so the keepers halt `safety`.
A halted program's faulty binding gives no row, so it no longer claims either inverter. Both tags are saved, and both inverters go to full power.

Right: a halted program keeps its last fail-safes, and i0 stays at 0. Or the second tag is refused, as in release 0.6.0.
--without: the rule counts tagged inverters too.
"""

from common import Grid, program
from rig.story import WITHOUT, main, until

SAFETY = f"""fact tag(inverter) at inverter.
free(F, sum 0) if feeder(F, _).
free(F, sum 1) if inverter(I, B, _), bus(B, F, _){"" if WITHOUT else ", not tag(I)"}.
failsafe limit(I, 4 / N) if inverter(I, B, _), bus(B, F, _), free(F, N).
limit(I, R) if inverter(I, _, R).
limit(I, 0) if tag(I).
"""
MARKET = """fact tag(inverter) at inverter.
fact dispatch(inverter; kw: number) at inverter.
failsafe limit(I, R) if inverter(I, _, R).
limit(I, R) if inverter(I, _, R).
limit(I, Kw) if dispatch(I, Kw), not tag(I).
"""


def story(poletop):
    cluster = Grid(poletop)
    cluster.deployed("safety", program("program safety.", SAFETY))
    cluster.deployed("market", program("program market.", MARKET))
    cluster.must("put tag inverter=i0 --wait 20s")
    cluster.await_limits(0, 10, 10)
    done = cluster.show("put tag inverter=i1")
    if until(lambda: cluster.limits()[0] != 0, 6):
        cluster.show("facts")
        yield f"the second tag exits with {done.returncode}, and the limits of the tagged i0 and i1 are {cluster.limits()[:2]}"


main(story)
