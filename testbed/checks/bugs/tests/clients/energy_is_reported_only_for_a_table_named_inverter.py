"""The devices are in a table `home`, with no bus or feeder, and the program declares no `power`. `report` says that no energy
is recorded, and a home that makes 4 kW under a limit of 1 raises no alarm. With --without they are inverters on a bus.
"""

import json

from rig.cluster import Cluster
from rig.equipment import Client
from rig.story import WITHOUT, main, needs, until

TABLE, PLACE = ("inverter", "bus") if WITHOUT else ("home", "transformer")
PROGRAM = f"""table {PLACE}(id; controller) at controller.
table {TABLE}(id; {PLACE}, rated_kw: number) at {PLACE}.
output limit({TABLE}; kw: number) at {TABLE} take min.
failsafe limit(H, 0) if {TABLE}(H, _, _).
limit(H, 1) if {TABLE}(H, _, _).
"""


def story(poletop):
    c, device, gateway = Cluster(poletop), f"{TABLE}/h1", "bus/t1" if WITHOUT else "home/h1"
    c.lay_out({PLACE: ["id,controller", "t1,p1"], TABLE: [f"id,{PLACE},rated_kw", "h1,t1,5"]})
    c.start(*c.controllers, gateway)
    client = Client(c, gateway, {(device, "power"): {"kw": 4, "available_kw": 5}})
    c.deploy(PROGRAM)
    needs(lambda: client.computed(device) == 1, "control")
    c.historian()
    if not until(lambda: any(it["energy_kwh"] for it in c.ask("report --by customer")["rows"]), 15, 0.5):
        yield f"the report says {c.must('report --by customer')}"
    if not until(lambda: "ignores" in json.dumps(c.alarms()), 40, 1):
        yield "40 s of 4 kW under a limit of 1 raised no alarm"


main(story)
