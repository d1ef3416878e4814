"""The rules hold an inverter at 0, an `--at-least 4` raises it, and the stop holds it down. While its gateway is cut off, the
`--at-least` is lifted, and then the stop. When the link returns, the gateway obeys the later lift first, and writes 4 kW.
With --without the link is cut just after the first lift.
"""

from time import sleep

from rig.grids.town import HEAD, Town, brief
from rig.links import drop, heal
from rig.story import WITHOUT, main, needs, now

PROGRAM = HEAD.replace("1.5", "0") + "limit(I, 1) if inverter(I, B, _), voltage(B, _).\n"


def story(poletop):
    c, wrong = Town(poletop, PROGRAM), 0
    c.configure("bus/b1", listen="127.0.0.1:17500")
    c.up()
    for turn in range(10):
        c.must("override support limit --at-least 4 --on feeder/f1 --reason shortage")
        c.must("stop --reason fire")
        if WITHOUT:
            c.must("lift support")
            sleep(1)
        drop("udp sport 17500", "udp dport 17500")
        sleep(3 if turn % 2 else 0)
        if not WITHOUT:
            c.must("lift support")
        sleep(1)
        c.must("lift stop")
        sleep(turn * 0.37)
        began = now()
        heal()
        needs(lambda: c.record.computed("inverter/i1") == 1, "the rules' value")
        writes = c.since(began, "i1")
        print("writes after the link returned:", brief(writes, began))
        wrong += any(it["value"] > 1 for it in writes)
    return wrong and f"an inverter was raised to 4 kW by a lifted override after {wrong} of 10 cuts"


main(story)
