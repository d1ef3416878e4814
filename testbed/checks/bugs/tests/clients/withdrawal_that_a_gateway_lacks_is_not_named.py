"""While its area is cut off, a device's only row is withdrawn with `none`. Neither that command nor `poletop schedule`
names the device, which goes on at the withdrawn value. With --without the row is replaced instead.
"""

import time

from rig.grids.town import HEAD, Town
from rig.links import drop
from rig.story import WITHOUT, main, needs, stamp, write

PROGRAM = HEAD + "schedule envelope(inverter; kw: number) at inverter.\nlimit(I, Kw) if envelope(I, Kw).\n"
CUT_OFF = "{ 7403, 7404, 7405, 17500 }"


def story(poletop):
    c = Town(poletop, PROGRAM)
    c.configure("bus/b1", listen="127.0.0.1:17500")
    c.up(wait=False)

    def save(kw, inverter="i1"):
        write("rows.csv", "inverter,from,until,kw", f"{inverter},{stamp(began - 60)},{stamp(began + 3600)},{kw}")
        return c.show("schedule envelope --from rows.csv").said

    began = time.time()
    save(5)
    needs(lambda: c.record.computed("inverter/i1") == 5, "the envelope")
    drop(f"udp sport {CUT_OFF} udp dport != {CUT_OFF}", f"udp dport {CUT_OFF} udp sport != {CUT_OFF}")
    said = save(1 if WITHOUT else "none") + c.show("schedule").said
    if not WITHOUT and "i1" in save(2, "i2"):
        yield "a save for i2 says that i1, which has no rows, lacks it"
    if c.record.computed("inverter/i1") == 5 and not ("i1" in said and "inverter/i1" in c.show("status").said):
        yield "i1 follows its withdrawn row, and is not named"


main(story)
