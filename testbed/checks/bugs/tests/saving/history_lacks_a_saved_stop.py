"""While a deploy compiles, `history` does not show a stop that has been answered "Saved".

With --without, no deploy is under way.
"""

import json
import threading

from rig.grids.town import RATED, Town
from rig.story import WITHOUT, main, needs, now, write

SLOW = RATED + "".join(
    f"""up{n}(0).
up{n}(N + 1) if up{n}(N), N < 1500000.
top{n}(max N) if up{n}(N).
limit(I, N) if inverter(I, _, _), top{n}(N).
"""
    for n in range(3)
)


def story(poletop):
    c = Town(poletop, RATED).up()
    write("slow.rules", SLOW)
    deploy = threading.Thread(target=c.run, args=("deploy slow.rules --yes",))
    if not WITHOUT:
        deploy.start()
        needs(lambda: json.loads(c.must("status --json"))["compiling"], "a long compile")
    c.must("stop --reason fire", "operate")
    saved = now()
    missing = "fire" not in c.show("history").stdout
    needs(lambda: "fire" in c.must("history"), "the stop in the history", 60)
    print(f"the history first showed the stop {now() - saved:.1f} s after it was saved")
    return missing


main(story)
