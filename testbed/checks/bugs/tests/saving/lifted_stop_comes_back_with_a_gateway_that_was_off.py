"""A stop that was lifted long ago stops healthy inverters again when one gateway, which was off at the lift, is
switched on.

That is tried with every keeper up, and then with the keepers down, when the stop stays. With --without, the gateway
is switched off just after the lift, and not just before.
"""

from time import sleep

from rig.grids.town import RATED, Town, brief
from rig.story import WITHOUT, main, needs, now

OTHERS = ["i1", "i2", "i3", "i4"]


def trial(c, keepers_down):
    running = lambda: all((c.value(it), c.source(it)) == (5, "rule") for it in OTHERS)
    c.must("stop --reason drill")
    needs(lambda: set(c.values().values()) == {0}, "the stop")
    if not WITHOUT:
        c.stop("bus/b3")
    c.must("lift stop")
    needs(running, "the lift")
    if WITHOUT:
        sleep(1)
        c.stop("bus/b3")
    # Ordinary work goes on: sixteen work orders, and the controllers are restarted one at a time, as for an upgrade.
    for n in range(16):
        c.must(f"override wo-{n} limit --at-most 4 --on bus/b1 bus/b2 --reason work")
        c.must(f"lift wo-{n}")
    for name in c.controllers:
        c.stop(name)
        c.start(name)
        sleep(4)
    c.show("overrides")
    if keepers_down:
        c.kill(*c.keepers)
    sleep(3)
    needs(running, "control")
    began = now()
    c.start("bus/b3")
    sleep(20 if keepers_down else 10)
    seen = [it for it in c.since(began) if it["gateway"] != "bus/b3"]
    print(
        f"keepers {'down' if keepers_down else 'up'}: writes at the other gateways after bus/b3 started:",
        brief(seen, began),
    )
    print(f"{now() - began:.0f} s later:", {it: c.value(it) for it in OTHERS})
    return any(it["value"] == 0 for it in seen)


def story(poletop):
    c = Town(poletop, RATED).up()
    return any([trial(c, False), trial(c, True)])


main(story)
