"""Two restores lie between a backup and the loss of the keepers. After that backup is restored, a replaced gateway's
versions fall.

`--without` leaves out those two restores.
"""

from rig.grids.capped import one_bus
from rig.story import WITHOUT, main, needs, now

PROGRAM = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
input power(inverter; kw: number) at inverter.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
limit(I, 100) if power(I, _).
"""


def story(poletop):
    cluster, equipment = one_bus(poletop, PROGRAM, "i1")

    def restart_gateway(disk=lambda *_: None):
        cluster.stop("bus/a")
        disk("bus/a")
        since = now()
        cluster.start("bus/a")
        needs(
            lambda: equipment.computed("inverter/i1") == 100 and equipment.of("inverter/i1")[-1]["at"] > since,
            "control",
        )
        return equipment.of("inverter/i1")[-1]["version"]

    restart_gateway()
    cluster.must("backup offsite.backup")
    for _ in range(0 if WITHOUT else 2):
        cluster.must("backup night.backup")
        print(cluster.must("restore night.backup --yes").splitlines()[0])
    before = restart_gateway()

    cluster.kill(*cluster.keepers)
    cluster.wipe(*cluster.keepers)
    cluster.start(*cluster.keepers)
    print(cluster.must("restore offsite.backup --yes --timeout 40s").splitlines()[0])
    needs(
        lambda: "roll call" not in cluster.must("status") and equipment.computed("inverter/i1") == 100,
        "control after the restore",
    )
    after = restart_gateway(cluster.wipe)
    print(f"the version was {before}, and on the gateway's new board is {after}")
    if after < before:
        yield "the device's version has fallen"


main(story)
