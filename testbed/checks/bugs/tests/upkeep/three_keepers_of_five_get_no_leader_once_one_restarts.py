"""Two keepers of five are lost, and a third reboots. No leader is chosen until a board is replaced, so a gateway that restarts stays
in its fail-safe. No command gets a leader from the three.

--without: only one is lost.
"""

import shlex
import signal

from rig.cluster import Cluster
from rig.equipment import equip
from rig.grids.capped import capped
from rig.story import WITHOUT, main, needs, until

SETTLED = [*["follower"] * 4, "leader"]


def story(poletop: str) -> str | None:
    cluster = Cluster(poletop, keepers=[f"s{n}" for n in range(1, 6)])
    cluster.init(bus=["id,controller", "a,p1"], inverter=["id,bus", "i1,a"])
    cluster.start(*cluster.controllers, "bus/a")
    a = equip(cluster, "bus/a", ["i1"])
    cluster.deploy(capped(failsafe_kw=0))
    roles = lambda: sorted(it["role"] or "silent" for it in cluster.ask("status")["keepers"])
    needs(lambda: roles() == SETTLED, "five keepers", gap=0.3)
    leader = cluster.leader()
    second, third, *behind = (it for it in cluster.keepers if it != leader)

    # Of the three that will be left, only the one that reboots has this.
    cluster.kill(*behind)
    cluster.must("put cap inverter=i1 kw=7")
    cluster.send(signal.SIGSTOP, leader)
    cluster.kill(second, third, "bus/a")
    cluster.start(third, *behind, *[second] * WITHOUT)
    a.clear()
    cluster.start("bus/a")

    if not WITHOUT:
        until(lambda: "keeper recover" in cluster.run("status").stdout, 10)
        status = cluster.show("status").stdout
        needs(lambda: "No leader" in status and a.computed("inverter/i1") is None, "no leader", 1)
        if "`poletop keeper recover" not in status:
            return "status shows no way out"
        command = shlex.split(status.split("`poletop ")[-1].split("`")[0])
        refusals = [cluster.show(command, "operate"), cluster.show([*command[:-1], third])]
        if any(it.returncode == 0 for it in refusals) or cluster.show(command).returncode:
            return "the command is not taken from an administrator alone, and for a majority alone"
    if not until(lambda: a.computed("inverter/i1") == 7, 15):
        return f"the inverter has {a.state('inverter/i1')}, and not the saved cap"

    cluster.must("put cap inverter=i1 kw=5")
    cluster.send(signal.SIGCONT, leader)
    cluster.start(*[second] * (not WITHOUT))
    if not until(lambda: roles() == SETTLED, 20, gap=0.3):
        return f"once the other two are back, the keepers are {roles()}"
    saved = [it["what"] for it in cluster.history() if "cap" in it["what"]]
    return None if len(saved) == 2 and a.computed("inverter/i1") == 5 else f"the history has {saved}"


main(story)
