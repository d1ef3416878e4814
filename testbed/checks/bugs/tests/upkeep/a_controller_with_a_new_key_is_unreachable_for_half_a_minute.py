"""A pole is killed, and starts with a new key. Those who had a connection to it do not believe that it has gone, and
wait for it to time out. For about 30 s `sites` says that the pole does not answer. Setpoints are not affected.

`--without` leaves it its key.
"""

from time import sleep

from rig.grids.town import RATED, Town
from rig.story import WITHOUT, main, size, time_until


def story(poletop):
    town = Town(poletop, RATED).up()
    # This has the keepers connect to every controller.
    town.must("rotate issue p3 --out cluster")
    sleep(3)
    town.must("rotate retire p3 --below 2")
    sleep(2)
    town.kill("p1")
    if not WITHOUT:
        town.must("rotate issue p1 --out cluster")
    town.start("p1")
    sleep(4)
    seconds = 4 + (time_until(lambda: "p1" not in town.run("sites --troubled").said, 50, 0.5) or 50)
    if seconds > 15:
        size(seconds)
        yield f"{seconds:.0f} s after its start, p1 was still said not to answer"


main(story)
