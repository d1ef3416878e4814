"""A crew's tag with `--for` ends long before its time, and the inverter runs, because two keepers' clocks for lifetimes differ.

A follower's virtual machine is paused with its clock for 20 s. The leader is cut off just before it wakes, and it is elected.
The other follower does not set its clock back to the new leader's. A tag is put for 20 s, and the new leader dies. The tag ends at once.

Right: the tag lasts for at least its 20 s.
`--without`: the follower's clock runs on during the pause.
"""

from time import sleep

from rig.clocks import Clocks
from rig.equipment import equip
from rig.grids.capped import capped
from rig.grids.network import Network
from rig.story import WITHOUT, Void, main, needs, now, size, until

PAUSE_S, LIFETIME_S, KEEPERS = 20, 20, ["s1", "s2", "s3"]


def story(poletop: str) -> str:
    cluster = Network(poletop, dict.fromkeys(KEEPERS, "a,substation") | {"p1": "a,pole"})
    cluster.init(bus=["id,controller", "a,p1"], inverter=["id,bus", "i1,a"])
    clocks = Clocks(cluster, KEEPERS)
    cluster.start(*cluster.controllers, "bus/a")
    equipment = equip(cluster, "bus/a", ["i1"])
    cluster.deploy(capped(failsafe_kw=0))
    needs(lambda: equipment.computed("inverter/i1") == 100, "control")
    sleep(1)
    # Of keepers with equal logs, s2 is preferred, and then s3.
    first = cluster.leader()
    paused = "s3" if first == "s2" else "s2"
    machine = cluster if WITHOUT else clocks
    machine.pause(paused)
    # A machine that is paused takes in no packets.
    cluster.isolate([paused])
    sleep(PAUSE_S - 2.5)
    cluster.isolate([first, paused])
    sleep(2.5)
    cluster.isolate([first])
    machine.resume(paused)
    needs(lambda: cluster.leader() != first, "another leader")
    second = cluster.leader()
    if second != paused and not WITHOUT:
        raise Void("the other follower was elected")
    asked = now()
    cluster.must(f"put cap inverter=i1 kw=0 --for {LIFETIME_S}s")
    needs(lambda: equipment.computed("inverter/i1") == 0, "the tag")
    cluster.kill(second)
    cluster.network.heal()
    runs = until(lambda: equipment.computed("inverter/i1") == 100, 8)
    cluster.show("history")
    size(LIFETIME_S - (now() - asked) if runs else 0)
    return f"a tag for {LIFETIME_S} s ended after {now() - asked:.1f} s, and the inverter has 100 kW" if runs else ""


main(story)
