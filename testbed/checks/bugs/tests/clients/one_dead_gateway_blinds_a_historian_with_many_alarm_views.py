"""A program has 80 `alarm` views, on two buses. One gateway dies. Every look of the historian then times out part way,
so some of the alarms of the other, healthy bus are never raised (one does say that the grid cannot be seen). With
--without the program has 5 views.
"""

import json
from time import sleep

from rig.grids.street import STREET, street
from rig.story import WITHOUT, main, needs, until
from rig.sunspec import Inverter

VIEWS = 5 if WITHOUT else 80
PROGRAM = (
    STREET
    + """failsafe limit(I, 1) if inverter(I, _, _).
limit(I, R) if inverter(I, B, R), voltage(B, _).
"""
    + "".join(f"alarm a{n}(bus) at bus.\na{n}(B) if voltage(B, V), V < 0.92{n:03}.\n" for n in range(VIEWS))
)


def story(poletop):
    c, inverters = street(poletop, 2), [Inverter(701), Inverter(701)]
    for n, inverter in enumerate(inverters, 1):
        c.wire(f"bus/b{n}", inverter.entry(f"i{n}", f"b{n}"))
    c.start(*c.controllers, "bus/b1", "bus/b2")
    c.deploy(PROGRAM)
    needs(lambda: list(c.rows("limit").values()) == [[5, "rule"]] * 2, "control", gap=0.3)
    c.historian("")
    sleep(5)
    c.kill("bus/b2")
    inverters[0].pu = 0.9
    raised = lambda: sum(": bus b1" in json.dumps(it) for it in c.alarms())
    until(lambda: raised() == VIEWS, 70, 2)
    print(*(it for it in c.must("alarms").splitlines() if ": bus b1" not in it), sep="\n")
    return (
        []
        if raised() == VIEWS
        else [f"after 70 s, {raised()} of the {VIEWS} alarms whose rows hold at a healthy bus are raised"]
    )


main(story)
