"""A spreadsheet saves controller.csv with semicolons, and a substation's `export_kw` as `1.500`, for 1500. Such a file should be
refused, since the point may group thousands. But `init` writes its copy with commas, and the deploy of `cluster/grid` takes the
number for 1.5 with no warning, so the inverter is held at a thousandth of it.

`--without` has the same cell in bus.csv, whose copy keeps its semicolons and is refused.
"""

from rig.cluster import Cluster
from rig.equipment import equip
from rig.story import WITHOUT, main, needs, write

BY_CONTROLLER = """table controller(id; export_kw: number).
table bus(id; controller) at controller.
limit(I, Kw) if inverter(I, B), bus(B, C), controller(C, Kw).
"""
BY_BUS = """table bus(id; controller, export_kw: number) at controller.
limit(I, Kw) if inverter(I, B), bus(B, _, Kw).
"""
REST = """table inverter(id; bus) at bus.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 0) if inverter(I, _).
"""


def story(poletop):
    cluster = Cluster(poletop)
    rows = [f"{it};a;{cluster.kind(it)};{cluster.addresses[it]};1.500" for it in cluster.controllers]
    write("grid/controller.csv", "id;substation;kind;address;export_kw", *rows)
    write("grid/bus.csv", "id;controller;export_kw", "a;p1;1.500")
    write("grid/inverter.csv", "id;bus", "i1;a")
    write("program.rules", BY_BUS if WITHOUT else BY_CONTROLLER, REST)
    cluster.show("check program.rules --grid grid")
    init = cluster.run("init grid --out cluster")
    if init.returncode:
        return
    cluster.start(*cluster.controllers, "bus/a")
    equip(cluster, "bus/a", ["i1"])
    deploy = cluster.show("deploy program.rules --grid cluster/grid --yes")
    if deploy.returncode == 0 and "thousands" not in init.said + deploy.said:
        limit = needs(lambda: cluster.record.computed("inverter/i1"), "control")
        if limit != 1500:
            yield f"`1.500` in a file with semicolons was deployed with no warning, and gave a limit of {limit} kW"


main(story)
