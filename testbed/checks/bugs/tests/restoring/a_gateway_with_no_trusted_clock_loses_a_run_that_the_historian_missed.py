"""The historian is down for about 15 s. A gateway with no trusted clock is restarted cleanly at the start of that outage, runs for 10 s,
and is restarted cleanly again. All that it measured between the two restarts is lost: `why --at` calls it a gap.

Right: an outage of up to an hour loses no measurement.
--without: the gateway trusts its clock.
"""

import json
from time import sleep, time

from rig.cluster import Cluster
from rig.equipment import equip
from rig.story import WITHOUT, main, needs, stamp, until

PROGRAM = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
input power(inverter; kw: number) at inverter.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
limit(I, 5) if power(I, _).
"""
GATEWAY = "bus/a"


def story(poletop):
    cluster = Cluster(poletop)
    cluster.init(bus=["id,controller", "a,p1"], inverter=["id,bus", "i1,a"])
    cluster.configure(GATEWAY, trust_clock=WITHOUT)
    cluster.start(*cluster.controllers, GATEWAY)
    equip(cluster, GATEWAY, ["i1"])
    cluster.deploy(PROGRAM)
    cluster.historian()

    def is_recorded(at):
        return json.loads(cluster.run(f"why i1 --at {stamp(at)} --json").stdout or "{}").get("is_gap") is False

    def restart():
        cluster.stop(GATEWAY)
        cluster.record.clear()
        cluster.start(GATEWAY)
        needs(lambda: cluster.record.computed("inverter/i1") == 5, "control")

    needs(lambda: is_recorded(time() - 4), "a first record", gap=0.5)
    cluster.stop("historian")
    restart()
    began = time()
    sleep(10)
    restart()
    cluster.historian()
    back = time()
    needs(lambda: is_recorded(max(back, time() - 6)), "the historian to catch up", gap=0.5)
    if not until(lambda: is_recorded(began + 5), 5):
        cluster.show(f"why i1 --at {stamp(began + 5)}")
        yield "nothing is recorded of the 10 s between two clean restarts of the gateway"


main(story)
