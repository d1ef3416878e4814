"""A deploy that leaves tomorrow's saved envelopes without effect is not stopped or warned of, and `schedule` shows them
as before.
"""

import time

from rig.grids.coop import RULES, bench
from rig.story import main, stamp, write


def story(poletop):
    c, _ = bench(poletop)
    write("day.csv", f"inverter,from,until,kw\ni1,{stamp(time.time() + 36000)},{stamp(time.time() + 50000)},0\n")
    c.checked("schedule envelope --from day.csv")
    before = c.checked("schedule").said
    write("old.rules", "".join(line for line in RULES.splitlines(True) if "envelope" not in line))
    r = c.show("deploy old.rules")
    time.sleep(3)
    after = c.show("schedule").said
    warned = any(
        "envelope" in line for line in r.said.splitlines() if not line.startswith(("-", "+", " ", "It was judged"))
    )
    if r.returncode == 0 and not warned:
        return "nothing was asked" + (
            ", and `poletop schedule` says just what it did before" if after == before else ""
        )


main(story)
