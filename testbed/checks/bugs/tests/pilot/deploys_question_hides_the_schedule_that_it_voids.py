"""A deploy has a large effect, and also leaves tomorrow's envelopes without effect. Its question speaks only of the first,
and says to add `--yes`. That voids the envelopes, of which nothing is ever said. With --without, its effect is small.
"""

import time

from rig.grids.coop import RULES, bench
from rig.story import WITHOUT, main, stamp, write


def story(poletop):
    c, _ = bench(poletop)
    write("day.csv", "inverter,from,until,kw", f"i1,{stamp(time.time() + 36000)},{stamp(time.time() + 50000)},0")
    c.must("schedule envelope --from day.csv")
    rest = "".join(line for line in RULES.splitlines(True) if "envelope" not in line)
    write("next.rules", rest + ("" if WITHOUT else "limit(I, Rated / 2) if inverter(I, _, Rated)."))
    lines = [line for yes in ("", "--yes") for line in c.show(f"deploy next.rules {yes}").said.splitlines()]
    if not any("envelope" in it for it in lines if not it.startswith(("-", "+", " ", "It was judged"))):
        return "the saved envelopes have lost their effect, and nothing has said so"


main(story)
