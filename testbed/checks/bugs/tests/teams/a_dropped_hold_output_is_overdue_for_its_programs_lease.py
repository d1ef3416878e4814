"""`market`, deployed by a limited key beside `main`, has a `hold` output at each bus, and then drops it. Every gateway has the new revision,
but for the 60 s of its lease `status` says that it is overdue at every site. A `hold` output has no lease.

Right: `status` is soon well again, as it is under a lease of 2 s.
--without: `market` keeps the output.
"""

from common import Grid, program
from rig.story import WITHOUT, main, needs, until

MAIN = """failsafe limit(I, 2) if inverter(I, _, _).
limit(I, R) if inverter(I, _, R).
"""
MARKET = """failsafe limit(I, 6) if inverter(I, _, _).
limit(I, %d) if inverter(I, _, _).
"""
SIGNAL = """output signal(bus; on: 0..1) at bus hold.
signal(B, 1) if bus(B, _, _).
"""


def story(poletop):
    cluster = Grid(poletop, "--operator vpp=administer,program:market")
    cluster.deployed("main", program("", MAIN))
    cluster.deployed("market", program("program market.\nlease 60 s.", MARKET % 7 + SIGNAL), role="vpp")
    needs(lambda: all(cluster.record.value(it, "signal") for it in cluster.gateways), "the commands")
    flags = "--yes" if WITHOUT else "--yes --leave signal=unwritten"
    cluster.deployed("market", program("program market.\nlease 60 s.", MARKET % 8 + SIGNAL * WITHOUT), flags, "vpp")
    cluster.await_limits(8, 8, 8)
    if until(lambda: cluster.ask("status")["overdue"], 14, 1) and not until(
        lambda: not cluster.ask("status")["overdue"], 15, 1
    ):
        yield f"every inverter follows the new revision, and `status` says: {cluster.ask('status')['overdue']}"


main(story)
