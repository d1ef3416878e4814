"""While a gateway is cut off, a crew's `--at-most 0` is saved, and then an `--at-least 4`, which that beats. When the link
returns, the gateway takes the later override first, and raises the crew's inverter from its fail-safe to 4 kW.
With --without the link is cut just after the crew's override.
"""

from time import sleep

from rig.grids.town import RATED, Town, brief
from rig.links import drop, heal
from rig.story import WITHOUT, main, needs, now

FAILSAFE_KW = 1.5


def story(poletop):
    c, wrong = Town(poletop, RATED), 0
    c.configure("bus/b1", listen="127.0.0.1:17500")
    c.up()
    isolate = lambda: c.must("override crew limit --at-most 0 --on inverter/i1 --reason work")
    for turn in range(6):
        needs(lambda: c.record.computed("inverter/i1") == 5, "full power")
        if WITHOUT:
            isolate()
        drop("udp sport 17500", "udp dport 17500")
        needs(lambda: c.source("i1") != "rule", "the fail-safe")
        if not WITHOUT:
            isolate()
        c.must("override support limit --at-least 4 --on feeder/f1 --reason shortage")
        sleep(turn * 0.37)
        began = now()
        heal()
        needs(lambda: c.record.computed("inverter/i1") == 0, "the crew's override")
        writes = c.since(began, "i1")
        print("writes after the link returned:", brief(writes, began))
        wrong += any(it["value"] > FAILSAFE_KW for it in writes)
        c.must("lift support")
        c.must("lift crew")
    return wrong and f"an inverter was raised to 4 kW under a saved --at-most 0 after {wrong} of 6 cuts"


main(story)
