"""A lift is refused as "meant for an earlier" override, though there has only been one, and that was saved before the lift was sent.

One keeper is down. Just after an override is saved, the leader's virtual machine is paused with its clock for 8 s. The lift is sent meanwhile.

Right: the lift is saved once the leader has woken.
`--without`: the leader's clock runs on during the pause.
"""

from concurrent.futures import ThreadPoolExecutor
from time import sleep

from rig.clocks import Clocks
from rig.cluster import Cluster
from rig.equipment import equip
from rig.grids.capped import capped
from rig.story import WITHOUT, main, needs


def story(poletop: str) -> str:
    cluster = Cluster(poletop)
    cluster.init(bus=["id,controller", "a,p1"], inverter=["id,bus", "i1,a"])
    clocks = Clocks(cluster, cluster.keepers)
    cluster.start(*cluster.controllers, "bus/a")
    equipment = equip(cluster, "bus/a", ["i1"])
    cluster.deploy(capped(failsafe_kw=0))
    needs(lambda: equipment.computed("inverter/i1") == 100, "control")
    leader = cluster.leader()
    cluster.kill(next(it for it in cluster.keepers if it != leader))
    cluster.must("override crew limit --at-most 0 --reason work")
    machine = cluster if WITHOUT else clocks
    machine.pause(leader)
    with ThreadPoolExecutor() as pool:
        lift = pool.submit(cluster.show, "lift crew")
        sleep(8)
        machine.resume(leader)
    return lift.result().said if lift.result().returncode == 1 else ""


main(story)
