"""A deploy takes tonight's envelope out of force with no question, because the leader's calendar is a day ahead.

A row of 0 kW is saved for a few hours from now. The operator, whose calendar is right, deploys a program that no longer reads the schedule.

Right: it is asked first, as it is when the leader's calendar is right. No promise rests on the boards' clocks showing the same time.
`--without`: every calendar is right.
"""

from rig.clocks import calendar_ahead
from rig.cluster import Cluster
from rig.equipment import equip
from rig.grids.capped import ENVELOPED, capped, span, trust_clocks
from rig.story import WITHOUT, Void, main, needs, write


def story(poletop: str) -> str:
    cluster = Cluster(poletop)
    cluster.init(bus=["id,controller", "a,p1"], inverter=["id,bus", "i1,a"])
    trust_clocks(cluster, "bus/a")
    # Of keepers with equal logs, this one is preferred.
    cluster.wrappers["s2"] = calendar_ahead(0 if WITHOUT else 86_400)
    cluster.start(*cluster.controllers, "bus/a")
    equipment = equip(cluster, "bus/a", ["i1"])
    cluster.deploy(ENVELOPED)
    needs(lambda: equipment.computed("inverter/i1") == 100, "control")
    if cluster.leader() != "s2":
        raise Void("another keeper leads")
    write("tonight.csv", "inverter,from,until,kw", f"i1,{span(2, 6)},0")
    cluster.must("schedule envelope --from tonight.csv")
    cluster.show("schedule envelope --of i1")
    write("next.rules", capped(failsafe_kw=0))
    deploy = cluster.show("deploy next.rules")
    return "the deploy was saved, and nothing was asked" if deploy.returncode == 0 else ""


main(story)
