"""An inverter takes 1.5 s to show that it has obeyed a stop. Meanwhile both poles die, and the substation's controllers take over.
The command ends after 5 s with 4, and says that the inverter is CONTRADICTED, though that has read 0 for over 3 s.

Right: the stop is confirmed. That took under 3 s while every host asked every gateway.
--without: the poles live.
"""

from concurrent.futures import ThreadPoolExecutor
from time import sleep

from rig.grids.shared import STEPPED, Shared, program
from rig.story import WITHOUT, main, needs


def story(poletop):
    cluster = Shared(poletop)
    cluster.start("feeder/f1", "feeder/f2")
    cluster.add_program("main", program("", STEPPED))
    cluster.await_limits(10, 10, 10)
    sleep(3)
    site = cluster.sites[0]
    honest, before = site.statuses, site.statuses()
    site.statuses = lambda: before
    stop = ThreadPoolExecutor().submit(cluster.show, "stop")
    needs(lambda: cluster.limits() == [0, 0, 0], "the stop")
    sleep(0.7)
    if not WITHOUT:
        cluster.kill("p0", "p1")
    sleep(0.8)
    site.statuses = honest
    done = stop.result()
    return done.returncode != 0 and f"i0 reads {site.statuses()}, and the command said: {done.said}"


main(story)
