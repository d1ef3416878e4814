"""An inverter has the limit 2 and the fail-safe 5. An override of at most 3 leaves its value alone, and so does the
lift. Each time the equipment is sent 2 again as a new actuation (`"new": true`), while its lease is running.

--without: the override is of at most 6, which bounds neither the value nor the fail-safe.
"""

import itertools
import time

from rig.grids.network import Network
from rig.story import WITHOUT, main, needs

PROGRAM = """table bus(id; controller) at controller.
input voltage(bus; pu: number) at bus.
output limit(bus; kw: number) at bus.
failsafe limit(B, 5) if bus(B, _).
limit(B, 2) if voltage(B, _).
"""


def story(poletop):
    cluster = Network(poletop, {f"s{n}": "a,substation" for n in range(3)})
    cluster.init(bus=["id,controller", "b,s0"])
    cluster.start(*cluster.controllers, "bus/b")
    cluster.equip("bus/b", ["bus/b"], lambda: {("bus/b", "voltage"): {"pu": 1}})
    cluster.deploy(PROGRAM)
    needs(lambda: cluster.record.state("bus/b", "limit") == (2, "rule"), "control")
    for line in (f"override work limit --at-most {6 if WITHOUT else 3} --reason work", "lift work"):
        time.sleep(2)
        cluster.must(line)
    time.sleep(2)
    writes = cluster.record.of("bus/b", "limit")
    for it in writes:
        print({key: it[key] for key in ("value", "source", "failsafe", "revision", "version", "new")})
    return any(
        b["new"] and a["source"] == b["source"] == "rule" and a["value"] == b["value"] and b["at"] < a["expires"]
        for a, b in itertools.pairwise(writes)
    )


main(story)
