"""`--for 15M` saves a fact for 15 months, and `--each 5M` makes a schedule's row last five, with no warning.

The library reads a capital M as months, which no document of poletop's mentions. `put` only answers "for 39450240
s".

A capital M should be refused, with advice.
"""

from rig.grids.yard import CAPPED, Yard
from rig.story import WITHOUT, main


def story(poletop):
    span = "15m" if WITHOUT else "15M"
    cluster = Yard(poletop, {"pv1": ""}, CAPPED)
    cluster.run(["put", "cap", "inverter=pv1", "kw=1", "--for", span])
    if "year" in (facts := cluster.checked("facts").stdout):
        return f"a cap that was put for {span} {facts[facts.index('ends in') :].split(',')[0]}"


main(story)
