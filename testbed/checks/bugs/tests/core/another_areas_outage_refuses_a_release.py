"""A gateway dies, and its inverter, whose latch has never tripped, is moved. Its hosts are all up and in reach, but another area is dark.
`poletop release` is refused, and says that the gateway's own hosts do not answer. The inverter has no writer until that area is back.

Right, by docs/gateway.md: a release is refused only if the old gateway's hosts are out of reach (Q123).
--without: the other area is up.
"""

from time import sleep

from common import AREA, I0, KEEPERS, TABLES
from rig.equipment import Bus
from rig.grids.network import Network
from rig.story import WITHOUT, main, needs, until

RULES = """state trip(inverter; x: 0..1 starts 0) at inverter kept.
next trip(I, 1) if inverter(I, B), voltage(B, V), V > 1.1.
limit(I, 10) if inverter(I, _).
limit(I, 0) if trip(I, 1).
"""
OTHER_AREA = {"s4": "c,substation", "p4": "c,pole"}


def story(poletop):
    cluster = Network(poletop, dict.fromkeys(KEEPERS, "a,substation") | AREA | OTHER_AREA)
    tables = {"bus": ["id,controller", "a,p0", "b,p0", "c,p4"], "inverter": ["id,bus", "i0,a", "i1,b", "i2,c"]}
    cluster.init(f"--keepers {','.join(KEEPERS)}", **tables)
    cluster.start(*cluster.controllers, "bus/a", "bus/b", "bus/c")
    Bus(cluster, "bus/a", [I0])
    cluster.deploy(TABLES + RULES)
    needs(lambda: cluster.record.computed(I0) == 10, "control")
    sleep(3)
    cluster.kill("bus/a", *([] if WITHOUT else OTHER_AREA))
    cluster.must("grid put inverter id=i0 bus=b --timeout 60s")
    sleep(2)
    if not until(lambda: cluster.show("release inverter/i0").returncode == 0, 8, gap=1):
        yield "the release is refused, though every host of bus/a is in reach"


main(story)
