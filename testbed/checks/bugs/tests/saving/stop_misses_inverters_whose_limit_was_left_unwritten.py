"""After `--leave limit=unwritten`, a stop is saved and leaves every inverter at its fail-safe of 1.5 kW.

With --without, it is `--leave limit=1.5`.
"""

from time import sleep

from rig.grids.town import HEAD, RATED, Town
from rig.story import WITHOUT, main, needs, until, write

REACTIVE = (
    HEAD.split("output")[0]
    + """output reactive(inverter; kvar: number) at inverter.
failsafe reactive(I, 0) if inverter(I, _, _).
reactive(I, 1) if inverter(I, B, _), voltage(B, _).
"""
)


def story(poletop):
    c = Town(poletop, RATED).up()
    write("reactive.rules", REACTIVE)
    c.must("deploy reactive.rules --yes --leave limit=" + ("1.5" if WITHOUT else "unwritten"))
    needs(lambda: set(c.values().values()) == {1.5}, "the deploy")
    sleep(3)
    done = c.show("stop --reason fire", "operate")
    stopped = until(lambda: set(c.values().values()) == {0}, 10)
    c.show("status")
    print("limits:", c.values())
    return done.returncode in (0, 4) and not stopped


main(story)
