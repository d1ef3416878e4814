"""An envelope is lowered after the backup, and the keepers are lost and restored. The next save, for another inverter, is
taken without a word, and raises the first to its old envelope. `--without` takes the backup after the lower one.
"""

from rig.grids.capped import ENVELOPED, one_bus, span
from rig.story import WITHOUT, main, needs, until, write


def story(poletop):
    cluster, a = one_bus(poletop, ENVELOPED, "i1", "i2", trust_clock=True)

    def save(inverter, kw, flags=""):
        write("rows.csv", "inverter,from,until,kw", f"{inverter},{span(-1, 5)},{kw}")
        return cluster.show(f"schedule envelope --from rows.csv {flags}")

    for kw in (40, 5):
        save("i1", kw)
        needs(lambda kw=kw: a.computed("inverter/i1") == kw, "the envelope")
        if kw == 40 or WITHOUT:
            cluster.must("backup night.backup")
    cluster.lose_every_keeper()
    cluster.must("restore night.backup --yes")
    needs(lambda: WITHOUT or "have been lost" in cluster.run("status").said, "the alarm")
    save("i2", 3)
    if until(lambda: a.computed("inverter/i1") == 40, 4):
        yield "the envelope of 5 kW is 40 again"
    elif save("i1", 5, "--yes").returncode or save("i2", 3).returncode:
        yield "the lost save cannot be repeated"


main(story)
