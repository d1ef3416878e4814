"""A gateway restarts while no keeper leads, and gives its socket client the fail-safe. The equipment then restarts, and
offers again. It is told nothing, so it runs with no limit for as long as there is no leader. With --without the
keepers are up.
"""

from time import sleep

from rig.equipment import Client
from rig.grids.street import STREET, street
from rig.story import WITHOUT, main, needs, until

PROGRAM = (
    STREET
    + """failsafe limit(I, 1) if inverter(I, _, _).
limit(I, 3) if inverter(I, B, _), voltage(B, _).
"""
)


def story(poletop):
    c = street(poletop, 1)
    client = Client(c, "bus/b1", {("bus/b1", "voltage"): {"pu": 1}}, ["inverter/i1"])
    c.start(*c.controllers, "bus/b1")
    c.deploy(PROGRAM)
    needs(lambda: client.value("inverter/i1") == 3, "control")
    c.must("stop --reason test")
    sleep(2)
    if not WITHOUT:
        c.kill("s2", "s3")
    c.kill("bus/b1")
    client.clear()
    c.start("bus/b1")
    needs(lambda: client.value("inverter/i1") == 0, "the start's fail-safe")
    sleep(3)
    client.is_on = False
    sleep(1)
    client.clear()
    client.is_on = True
    needs(lambda: "b1" in c.rows("voltage") or client.writes, "the client's readings again", 20, 0.5)
    if until(lambda: client.value("inverter/i1") == 0, 20):
        return []
    return [
        f"under a saved stop, 20 s after it offered again, the client has been sent {client.writes}; watch shows {c.rows('limit')}"
    ]


main(story)
