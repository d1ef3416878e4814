"""A move that is made by renaming two columns has no hold. Once the keepers have restarted, the new gateway writes to
the device, though the old one, which is paused, has not let go. That one then writes over it.

With --without, the same move is made by changing the cells.
"""

import signal
from time import sleep

from rig.grids.town import planned_move
from rig.story import WITHOUT, Void, main, now, until


def story(poletop):
    c = planned_move(poletop, by_cells=WITHOUT)
    c.send(signal.SIGSTOP, "bus/b1")
    began = now()
    c.must("deploy --grid next --yes")
    c.kill(*c.keepers)
    c.start(*c.keepers)
    until(lambda: c.last("i1")["gateway"] == "bus/b2", 20)
    c.show("status")
    c.send(signal.SIGCONT, "bus/b1")
    sleep(8)
    writes = c.since(began, "i1")
    for it in writes:
        print(
            f"{it['at'] - began:6.2f} s  {it['gateway']} writes {it['value']} ({it['source']}, version {it['version']})"
        )
    writers = [it["gateway"] for it in writes]
    if "bus/b2" not in writers:
        raise Void("the device never moved")
    return "bus/b1" in writers[writers.index("bus/b2") :]


main(story)
