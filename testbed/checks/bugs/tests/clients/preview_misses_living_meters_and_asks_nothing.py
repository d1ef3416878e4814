"""As find 6. A deploy begins to cut the inverters while the total of 40 kW is over 30. Its preview lacks two living meters,
so it says that nothing would move, and is saved with no question. With --without every gateway has work, and it must be confirmed.
"""

from time import sleep

from rig.cluster import Cluster
from rig.equipment import Client
from rig.story import WITHOUT, main, write

RULES = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
input voltage(bus; pu: number) at bus.
input load(bus; kw: number) at bus optional.
output limit(inverter; kw: number) at inverter.
failsafe limit(I, 1) if inverter(I, _).
limit(I, 5) if inverter(I, B), voltage(B, _).
total(sum Kw) if load(_, Kw).
"""


def story(poletop):
    c, with_inverters = Cluster(poletop, poles=["p1", "p2", "p3"]), range(4 if WITHOUT else 1)
    c.init(bus=["id,controller", "b0,p1", "b1,p1", "b2,p2", "b3,p3"], inverter=["id,bus", *(f"i{n},b{n}" for n in with_inverters)])
    c.start(*c.controllers, *(f"bus/b{n}" for n in range(4)))
    for n in range(4):
        bus = f"bus/b{n}"
        Client(c, bus, {(bus, "voltage"): {"pu": 1}, (bus, "load"): {"kw": 10}}, [f"inverter/i{n}"] * (n in with_inverters))
    print(c.deploy(RULES))
    sleep(10)
    write("next.rules", RULES.replace("limit(I, 5) if", "limit(I, clamp(30 - T, 0, 5)) if total(T),"))
    done = c.show("deploy next.rules")
    sleep(8)
    print(c.record.state("inverter/i0"))
    return done.returncode == 0 and c.record.held("inverter/i0") == 0 and "every inverter was cut to 0, and nothing was asked"


main(story)
