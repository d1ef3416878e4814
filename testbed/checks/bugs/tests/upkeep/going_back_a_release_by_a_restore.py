"""A grid is backed up, upgraded and changed, and is then taken back to 1dd232bf as docs/stored.md says. It must run by the backup's
facts and overrides, take new ones, and give each device versions that go on rising.
"""

from rig.grids.three_buses import ThreeBuses
from rig.story import earlier_build, main, needs, until

PROGRAM = """fact cap(inverter; kw: number) at inverter.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
limit(I, 5) if inverter(I, B), voltage(B, _).
limit(I, Kw) if cap(I, Kw).
"""
GATEWAYS = ("bus/b0", "bus/b1", "bus/b2")


def story(poletop):
    cluster = ThreeBuses(earlier_build(), PROGRAM, [1.0] * 3)

    def limits():
        return [cluster.record.computed(it) for it in cluster.inverters]

    def change_to(build, is_wiped):
        cluster.stop(*GATEWAYS)
        cluster.stop(*cluster.controllers)
        if is_wiped:
            cluster.wipe(*GATEWAYS, *cluster.controllers)
        cluster.poletop, cluster.edge = build, f"{build}-edge"
        cluster.start(*cluster.controllers, *GATEWAYS)
        cluster.await_leader()

    cluster.must("put cap inverter=i0 kw=3")
    cluster.must("override crew limit --at-most 2 --on inverter/i1 --reason work")
    needs(lambda: limits() == [3, 2, 5], "control")
    cluster.must("backup before.backup")

    change_to(poletop, is_wiped=False)
    cluster.must("put cap inverter=i2 kw=4")
    needs(lambda: limits() == [3, 2, 4], "control after the upgrade")

    change_to(earlier_build(), is_wiped=True)
    cluster.must("restore before.backup --yes --timeout 60s")
    if not until(lambda: limits() == [3, 2, 5], 30):
        yield f"the backup gives 3, 2 and 5, and the inverters have {limits()}"
    cluster.must("put cap inverter=i2 kw=2.5")
    if not until(lambda: limits() == [3, 2, 2.5], 15):
        yield f"after a new fact the inverters have {limits()}"
    for device in cluster.inverters:
        versions = [it["version"] for it in cluster.record.of(device, "limit") if it["version"]]
        if versions != sorted(versions):
            yield f"{device} got the versions {versions}"


main(story)
