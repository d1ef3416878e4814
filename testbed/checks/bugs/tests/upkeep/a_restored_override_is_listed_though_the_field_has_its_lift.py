"""A stop is in the backup. The leader dies, the stop is lifted, and then every keeper is lost. After the restore the keepers
list the stop as in force for as long as they run, while every inverter has full power.

With --without, the leader dies only after the lift.
"""

from time import sleep

from rig.grids.town import RATED, Town
from rig.story import WITHOUT, main, needs, until


def story(poletop):
    c = Town(poletop, RATED).up()
    c.must("stop --reason storm")
    needs(lambda: set(c.values().values()) == {0}, "the stop")
    sleep(3)
    c.must("backup night.backup")
    first = c.leader()
    if not WITHOUT:
        c.kill(first)
    c.must("lift stop --timeout 30s")
    needs(lambda: set(c.values().values()) == {5}, "the lift")
    sleep(2)
    c.kill(*(it for it in c.keepers if it in c.processes))
    c.wipe(*c.keepers)
    c.start(*c.keepers)
    sleep(4)
    c.must("restore night.backup --yes")
    needs(lambda: c.leader() == first, "the keeper that died first leading again", 1)
    if not until(lambda: "storm" not in c.must("overrides"), 20, 0.5) and set(c.values().values()) == {5}:
        c.show("status")
        yield "20 s after the restore the stop is listed as in force, and every inverter has 5 kW"


main(story)
