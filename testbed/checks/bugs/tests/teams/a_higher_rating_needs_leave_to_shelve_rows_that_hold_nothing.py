"""The market of docs/teams.md has an enrolled inverter, and dispatches all of its rating, so those rows hold nothing. The rating is corrected
from 10 to 12 kW. That is refused, even with `--yes`, unless it shelves `enrolled` and `dispatch`.

Right: only a row that held a device can let it go. The correction is saved.
--without: half of the rating is dispatched.
"""

from common import Grid, program
from rig.story import WITHOUT, main

VOLTAGE = """failsafe limit(I, 2) if inverter(I, _, _).
limit(I, R) if inverter(I, _, R).
"""
MARKET = """fact enrolled(inverter) at inverter.
fact dispatch(; share: 0..1) everywhere.
failsafe limit(I, R) if enrolled(I), inverter(I, _, R).
limit(I, R * Share) if enrolled(I), inverter(I, _, R), dispatch(Share).
"""


def story(poletop):
    cluster = Grid(poletop, links="direct")
    cluster.deployed("voltage", program("program voltage.", VOLTAGE))
    cluster.deployed("market", program("program market abstains.", MARKET))
    cluster.must("put enrolled inverter=i0")
    cluster.must(f"put dispatch share={0.5 if WITHOUT else 1}")
    if "--shelve" in cluster.show("grid put inverter id=i0 rated_kw=12 --yes").said:
        yield "the correction is refused, for rows that held nothing"


main(story)
