"""A gateway restarts with a disk from before an override, and reaches no controller. It raises two limits that it can read back
to its old fail-safe of 5 kW: a socket client's, under an `--at-most 0`, and that of a model 704 which has reverted to an
`--at-most 3`. With --without the disk is from after the overrides.
"""

import shutil
from time import sleep

from rig.equipment import Equipment
from rig.grids.street import STREET, street
from rig.story import WITHOUT, Void, main, needs
from rig.sunspec import Inverter

PROGRAM = (
    STREET
    + """failsafe limit(I, R) if inverter(I, _, R).
limit(I, 2) if inverter(I, B, _), voltage(B, _).
"""
)
BOUNDS = {"socket": 0, "sunspec": 3}


def story(poletop):
    c, inverter = street(poletop, 1), Inverter(701)
    c.init(inverter=["id,bus,rated_kw", *(f"{it},b1,5" for it in BOUNDS)])
    c.wire("bus/b1", inverter.entry("sunspec"))
    limits = lambda: {"socket": c.record.held("inverter/socket"), "sunspec": inverter.limit_kw()}
    power = lambda: dict.fromkeys(("kw", "limit_kw"), limits()["socket"] or 0)
    measure = lambda: {("bus/b1", "voltage"): {"pu": 1}, ("inverter/socket", "power"): power()}
    Equipment(c, "bus/b1", ["bus/b1", "inverter/socket"], measure)
    c.start(*c.controllers, "bus/b1")
    c.deploy(PROGRAM)
    needs(lambda: set(limits().values()) == {2}, "control")
    sleep(3)
    data = c.folder("bus/b1") / "data"
    shutil.copytree(data, "copy", ignore=shutil.ignore_patterns("*.sock", "*.draft"))
    for it, most in BOUNDS.items():
        if c.run(f"override {it} limit --at-most {most} --on inverter/{it} --reason work").returncode:
            raise Void("an override was not confirmed")
    sleep(2)
    c.kill("bus/b1", *c.controllers)
    needs(lambda: limits() == BOUNDS, "the bounded fail-safes")
    if not WITHOUT:
        c.wipe("bus/b1")
        shutil.copytree("copy", data)
    c.start("bus/b1")
    sleep(10)
    return [f"{it}: raised from {BOUNDS[it]} to {kw} kW" for it, kw in limits().items() if kw > BOUNDS[it]]


main(story)
