"""A schedule gets its first rows after the backup. Every keeper is lost and restored, and the gateway goes on following
those rows. `poletop schedule` then says that there are none, and `--clear` is refused.

`--without` takes the backup after the save.
"""

from rig.grids.capped import ENVELOPED, one_bus, span
from rig.story import WITHOUT, main, needs, until, write


def story(poletop):
    cluster, a = one_bus(poletop, ENVELOPED, "i1", trust_clock=True)
    cluster.must("backup night.backup")
    write("rows.csv", "inverter,from,until,kw", f"i1,{span(-1, 5)},2")
    cluster.must("schedule envelope --from rows.csv")
    needs(lambda: a.computed("inverter/i1") == 2, "the envelope")
    if WITHOUT:
        cluster.must("backup night.backup")
    cluster.lose_every_keeper()
    cluster.must("restore night.backup --yes")
    if not WITHOUT and not until(lambda: "LOST      inverter/i1" in cluster.must("status"), 15, 0.5):
        yield "`status` does not name the inverter that follows the lost rows"
    cluster.show("schedule envelope --clear --yes")
    if not until(lambda: a.computed("inverter/i1") == 100, 12):
        yield "the inverter follows a row that `--clear` does not withdraw"


main(story)
