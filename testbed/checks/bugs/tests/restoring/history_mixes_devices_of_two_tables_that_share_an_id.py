"""Two tables of inverters are each numbered from 1, which is allowed, since ids need only be unique within a table. The rooftop `1`
runs freely, and the farm `1` is held back. `report --by customer` lists one customer for the two, who has the other's loss.
`why 1 --at` likewise joins them, and refuses `rooftop/1`.

Each should be a customer of its own.

`--without` gives the farm another id.
"""

from rig.cluster import Cluster
from rig.equipment import Equipment
from rig.story import WITHOUT, main, needs

PROGRAM = """table bus(id; controller) at controller.
table rooftop(id; bus) at bus as inverter.
table farm(id; bus) at bus as inverter.
input roof_power(rooftop; kw: number) at rooftop as power.
input farm_power(farm; kw: number) at farm as power.
output limit(farm; kw: number) at farm take min.
failsafe limit(F, 0) if farm(F, _).
limit(F, 100) if farm_power(F, _).
"""
FARM = "2" if WITHOUT else "1"


def story(poletop):
    cluster = Cluster(poletop)
    cluster.init(bus=["id,controller", "a,p1"], rooftop=["id,bus", "1,a"], farm=["id,bus", f"{FARM},a"])
    cluster.start(*cluster.controllers, "bus/a")
    readings = {
        ("rooftop/1", "power"): {"kw": 5, "available_kw": 5},
        (f"farm/{FARM}", "power"): {"kw": 100, "available_kw": 900},
    }
    Equipment(cluster, "bus/a", [device for device, _ in readings], readings.copy)
    cluster.deploy(PROGRAM)
    cluster.historian()
    needs(lambda: (cluster.ask("report")["total"]["lost_kwh"] or 0) > 1, "the farm's loss", gap=1)
    cluster.show("report --by customer")
    cluster.show("why rooftop/1 --at '4s ago'")
    if len(rows := cluster.ask("report --by customer")["rows"]) != 2:
        yield f"the report has {len(rows)} customer for two inverters"


main(story)
