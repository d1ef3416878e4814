"""A gateway is off while an `--at-least` is lifted. The keepers then all restart together ten times, and an override is saved after
each. When the gateway is back, it holds its inverter up for good, above a cap that is in force. No tool lists the override.

With --without they restart twice.
"""

from time import sleep

from rig.grids.capped import capped, one_bus
from rig.story import WITHOUT, main, needs, size, until

DEVICE = "inverter/i1"


def story(poletop):
    cluster, equipment = one_bus(poletop, capped(failsafe_kw=1), "i1", "i2")
    cluster.must("put cap inverter=i1 kw=2")
    cluster.must(f"override up limit --at-least 6 --on {DEVICE} --reason test --yes")
    needs(lambda: equipment.computed(DEVICE) == 6, "the override")
    sleep(1)
    cluster.kill("bus/a")
    cluster.must("lift up")
    for n in range(2 if WITHOUT else 10):
        cluster.kill(*cluster.keepers)
        cluster.start(*cluster.keepers)
        cluster.await_leader()
        cluster.must(f"override wo-{n} limit --at-most 9 --on inverter/i2 --reason work --timeout 1s")
    cluster.start("bus/a")
    needs(lambda: equipment.computed("inverter/i2") == 9, "control again")
    if not until(lambda: equipment.computed(DEVICE) == 2, 25):
        size(1)
        yield f"i1 still has {equipment.value(DEVICE)} kW, and `lift up` says: {cluster.run('lift up').said}"


main(story)
