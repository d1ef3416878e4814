"""After the upgrade a cap is saved while one keeper is down. All the keepers go back a release, a change is saved
there, and all are upgraded again. Each joins its own two logs, and that of the keeper which was down is taken. So the
cap is neither in force nor listed as set aside. The earlier release is ca7f9eb1.

`--without` leaves that keeper up.
"""

import time

from rig.cluster import Cluster
from rig.grids.capped import capped
from rig.story import WITHOUT, earlier_build, main, until


def story(poletop):
    cluster = Cluster(earlier_build())
    cluster.init(bus=["id,controller", "a,p1"], inverter=["id,bus", "i1,a", "i2,a"])
    cluster.start(*cluster.controllers)
    cluster.deploy(capped(failsafe_kw=1))

    def change_to(build):
        time.sleep(1)
        cluster.stop(*cluster.processes)
        cluster.poletop = build
        cluster.start(*cluster.controllers)
        cluster.await_leader()

    change_to(poletop)
    if not WITHOUT:
        cluster.kill("s2")
    cluster.must("put cap inverter=i1 kw=0")
    change_to(earlier_build())
    cluster.must("put cap inverter=i2 kw=7")
    change_to(poletop)
    if not until(lambda: "inverter=i1" in cluster.must("history"), 8, gap=0.5):
        yield f"the saved cap has left no trace:\n{cluster.must('history')}{cluster.must('status')}"


main(story)
