"""A tag locks an inverter out through a state: `next locked(I, 1) if tag(I)`. The inverter has stopped taking writes, and makes 4 kW.
`put tag --wait` says "In force" and exits with 0, since it looks just as the new plan gives the old 4 kW, before the state has moved.

Right: it names the inverter, and exits with 4.
--without: the tag is in a rule of `limit` itself.
"""

from time import sleep

from rig.cluster import Cluster
from rig.story import WITHOUT, main, needs
from rig.sunspec import Inverter

PROGRAM = f"""table bus(id; controller) at controller.
table inverter(id; bus) at bus.
fact tag(inverter) at inverter.
input power(inverter; kw: number) at inverter.
state locked(inverter; on: 0..1 starts 0) at inverter kept.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 0) if inverter(I, _).
next locked(I, 1) if tag(I).
next locked(I, 0) if power(I, _), not tag(I).
limit(I, 4 - 4 * L) if locked(I, L).
{"limit(I, 0) if tag(I)." * WITHOUT}
"""


def story(poletop):
    cluster, inverter = Cluster(poletop, poles=[]), Inverter(103)
    cluster.init(bus=["id,controller", "b,s1"], inverter=["id,bus", "i1,b"])
    cluster.wire("bus/b", inverter.entry("i1"))
    cluster.start(*cluster.controllers, "bus/b")
    cluster.deploy(PROGRAM)
    for _ in range(5):
        needs(lambda: inverter.limit_kw() == 4 and cluster.rows("limit").get("i1", [0])[0] == 4, "the limit", gap=0.3)
        sleep(2.5)
        inverter.ignores = True
        done = cluster.show("put tag inverter=i1 --wait 2s")
        sleep(1)
        if done.returncode == 0 and inverter.limit_kw() > 0:
            return f"`put --wait` said {done.stdout.splitlines()[-1]!r}, and the tagged inverter has {inverter.limit_kw()} kW"
        inverter.ignores = False
        cluster.must("delete tag inverter=i1")
    return ""


main(story)
