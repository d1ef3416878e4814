"""A gateway that was cut off when a stop was saved raises its inverters from the fail-safe to full power when its link
returns.

With --without, the link is cut just after the stop, and not just before.
"""

from time import sleep

from rig.grids.town import RATED, Town, brief
from rig.links import drop, heal
from rig.story import WITHOUT, main, needs, now, write


def story(poletop):
    c = Town(poletop, RATED)
    config = c.folder("bus/b1") / "gateway.toml"
    write(config, 'listen = "127.0.0.1:17500"', config.read_text())
    c.up()
    cut = lambda: drop("udp sport 17500", "udp dport 17500")
    wrong = 0
    for turn in range(16):
        if WITHOUT:
            c.must("stop")
        cut()
        needs(lambda: c.source("i1") != "rule", "the fail-safe")
        if not WITHOUT:
            c.must("stop")
        sleep(1 + turn * 0.37)
        began = now()
        heal()
        needs(lambda: (c.value("i1"), c.source("i1")) == (0, "rule"), "the stop")
        print("writes to i1 after the link returned:", brief(c.since(began, "i1"), began))
        wrong += any(it["value"] == 5 for it in c.since(began))
        c.must("lift stop")
        needs(lambda: set(c.values().values()) == {5}, "the lift")
    print(f"full power was written under a saved stop after {wrong} of 16 cuts")
    return wrong


main(story)
