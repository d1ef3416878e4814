"""A rule names one inverter, and reads only that one's envelope. It does not bound the fail-safe, and `check` has no warning.
So a dead sensor raises the inverter above an envelope of 0. With --without, the rule has a variable.
"""

from rig.grids.coop import RULES, bench
from rig.story import WITHOUT, main, needs, until, write

NAMED = RULES.replace("limit(I, Kw) if envelope(I, Kw).", 'limit("i1", Kw) if envelope("i1", Kw).')


def story(poletop):
    c, units = bench(poletop, rules=RULES if WITHOUT else NAMED)
    write("rows.csv", "inverter,from,until,kw", "i1,2020-01-01T00:00:00Z,2090-01-01T00:00:00Z,0")
    c.must("schedule envelope --from rows.csv")
    needs(lambda: units["i1"].kw == 0, "the envelope")
    c.show("check coop.rules")
    units["b1"].registers[1] = 0
    return until(lambda: units["i1"].kw > 0, 5) and f"the envelope is 0, and i1 has {units['i1'].kw} kW"


main(story)
