"""An inverter holds its computed limit of 2 kW in its register, and goes on making 4. After 30 s the historian says that it
"is in fail-safe", which is 1 kW, and never that it ignores its setpoint. `watch` calls it unwritten. The historian has its
default pace, and the trouble begins just after a look. With --without the inverter obeys.
"""

from time import sleep

from rig.grids.street import STREET, street
from rig.story import WITHOUT, main, needs
from rig.sunspec import Inverter

PROGRAM = STREET + "failsafe limit(I, 1) if inverter(I, _, _).\nlimit(I, 2) if inverter(I, B, _), voltage(B, _).\n"


class Deaf(Inverter):
    obeys = True

    def limit_kw(self):
        return super().limit_kw() if self.obeys else 4


def story(poletop):
    c, inverter = street(poletop, 1), Deaf(701)
    c.wire("bus/b1", inverter.entry("i1", "b1"))
    c.start(*c.controllers, "bus/b1")
    c.deploy(PROGRAM)
    needs(lambda: c.rows("limit") == {"i1": [2, "rule"]}, "control", gap=0.3)
    c.historian("")
    sleep(4)
    earlier = c.must("alarms")
    needs(lambda: c.must("alarms") != earlier, "a look", gap=0.3)
    inverter.obeys = WITHOUT
    sleep(65)
    alarms = c.show("alarms").said
    for line in "watch limit --once", "status", "why i1":
        c.show(line)
    print("its register holds", inverter.percent() / 20, "kW")
    if "is in fail-safe" in alarms:
        yield "it holds 2 kW and makes 4, and is said to be in its fail-safe of 1"
    if not WITHOUT and "ignores its setpoint" not in alarms:
        yield "after 65 s at twice its limit, no alarm says so"


main(story)
