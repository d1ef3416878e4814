"""The historian is down for about 20 s. A gateway is restarted cleanly at the start of that outage, runs for 12 s, and is restarted
cleanly again. All that it measured between the two restarts is lost, however long that was: `why --at` calls it a gap, and the
report leaves its energy out.

An outage of up to an hour should lose no measurement.

`--without` leaves out the first restart, so that the same 12 s belong to a start that the historian has called.
"""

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
    cluster.configure(GATEWAY, trust_clock=True)
    cluster.start(*cluster.controllers, GATEWAY)
    equip(cluster, GATEWAY, ["i1"])
    cluster.deploy(PROGRAM)
    cluster.historian()

    def is_recorded(at):
        return not cluster.ask(f"why i1 --at {stamp(at)}")["is_gap"]

    def restart():
        cluster.stop(GATEWAY)
        cluster.record.clear()
        cluster.start(GATEWAY)
        needs(lambda: cluster.record.computed("inverter/i1") == 5, "control")

    needs(lambda: is_recorded(time() - 4), "a first record", gap=0.5)
    cluster.stop("historian")
    if not WITHOUT:
        restart()
    began = time()
    sleep(12)
    restart()
    cluster.historian()
    back = time()
    needs(lambda: is_recorded(back), "the historian to catch up", gap=0.5)
    if not until(lambda: is_recorded(began + 6), 5):
        cluster.show(f"why i1 --at {stamp(began + 6)}")
        cluster.show("report --by customer")
        yield "nothing is recorded of the 12 s between two clean restarts of the gateway"


main(story)
