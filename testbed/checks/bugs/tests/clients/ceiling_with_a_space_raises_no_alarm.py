"""ceiling.csv has `f1, 1.03`, which the language allows. The rules use 1.03, and the historian silently uses 1.05, so a
bus that stays at 1.04 pu raises no alarm. With --without the cell has no space.
"""

import json

from rig.grids.street import STREET, Street
from rig.story import WITHOUT, main, needs, until
from rig.sunspec import Inverter

PROGRAM = (
    STREET
    + """fact ceiling(feeder; pu: number) at feeder.
failsafe limit(I, 0) if inverter(I, _, _).
limit(I, R) if inverter(I, B, R), voltage(B, _).
limit(I, 2) if inverter(I, B, _), bus(B, F, _), voltage(B, V), ceiling(F, C), V > C.
"""
)


def story(poletop):
    gap = "" if WITHOUT else " "
    c = Street(
        poletop,
        feeder=["id,controller", "f1,s1"],
        bus=["id,feeder,controller", "b1,f1,p1"],
        inverter=["id,bus,rated_kw", f"i1,b1,{gap}5"],
        ceiling=["feeder,pu", f"f1,{gap}1.03"],
    )
    inverter = Inverter(103, 1.04)
    c.wire("bus/b1", inverter.entry("i1", "b1"))
    c.start(*c.controllers, "bus/b1")
    c.deploy(PROGRAM)
    needs(lambda: inverter.limit_kw() == 2, "the rules' cut")
    c.historian()
    raised = until(lambda: [it for it in c.alarms() if "1.040" in json.dumps(it)], 40, 1)
    print("ceiling:", c.rows("ceiling"), c.must("alarms"), c.must("why i1 --at '8s ago'").splitlines()[0], sep="\n")
    return [] if raised else ["40 s at 1.04 pu, over a ceiling of 1.03 that the rules obey, raised no alarm"]


main(story)
