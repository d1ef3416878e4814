"""Under examples/programs/switching.rules, facts move a section from feeder f1 to f2. The operator then holds feeder f2 at 0 with an override.
The moved inverter should go to 0. It keeps its limit, while the command says that all devices have confirmed, and exits with 0.

The console's model and the history must show it on f2 too. An override on f1 must leave it alone, until it is switched back.
"""

import json
from time import sleep

from rig.api import Api
from rig.cluster import Cluster
from rig.equipment import Equipment
from rig.story import PROJECT, main, needs, until, write

TABLES = {
    "feeder": ["id,controller", "f1,s1", "f2,s2"],
    "bus": ["id,feeder,controller", "a0,f1,s1", "a1,f1,s1", "b0,f2,s2"],
    "line": ["from_bus,to_bus", "a0,a1"],
    "switch": ["id,near,far,normal", "r1,a0,a1,1", "t1,a1,b0,0"],
    "inverter": ["id,bus,rated_kw", "stays,a0,5", "moved,a1,5", "native,b0,5"],
}
BUSES = {"stays": "a0", "moved": "a1", "native": "b0"}


def equip(cluster, name, bus):
    def measure():
        limit = cluster.record.held(f"inverter/{name}") or 0
        return {(f"bus/{bus}", "voltage"): {"pu": 1.0}, (f"inverter/{name}", "power"): {"kw": limit, "limit_kw": limit}}

    cluster.start(f"bus/{bus}")
    Equipment(cluster, f"bus/{bus}", [f"bus/{bus}", f"inverter/{name}"], measure)


def story(poletop):
    cluster = Cluster(poletop, poles=())
    cluster.init(**TABLES)
    cluster.start(*cluster.controllers)
    for name, bus in BUSES.items():
        equip(cluster, name, bus)
    cluster.deploy((PROJECT / "examples/programs/switching.rules").read_text())

    def limits():
        return [cluster.record.held(f"inverter/{name}") for name in BUSES]

    def get(path):
        return needs(lambda: Api("view").get(cluster.keepers.index(cluster.leader()), path), path)

    def switch(normal):
        write("transfer.csv", "switch,closed", f"r1,{normal}", f"t1,{1 - normal}")
        cluster.must("put position --from transfer.csv")

    needs(lambda: limits() == [5, 5, 5], "control")
    cluster.historian()
    switch(0)
    override = cluster.show("override w limit --at-most 0 --on feeder/f2 --reason work")
    if not until(lambda: limits() == [5, 0, 0], 10) or "2 of 2" not in override.said:
        yield f"10 s after the override on f2, the limits are {limits()}"
        return
    buses = next(it for it in get("/v1/model?feeder_of=moved")["tables"] if it["name"] == "bus")
    if sorted((row[0], row[buses["columns"].index("feeder")]) for row in buses["rows"]) != [("a1", "f2"), ("b0", "f2")]:
        yield f"the console would draw the moved inverter among {buses['rows']}"
    if ['"moved"' in json.dumps(get(f"/v1/devices?of=feeder:{it}")) for it in ("f1", "f2")] != [False, True]:
        yield "the live values of the moved inverter are not on the page of f2 alone"
    feeders = get("/v1/devices?summed=true")["feeders"]
    if (counts := {it["id"]: it["inverters"] for it in feeders}) != {"f1": 1, "f2": 2}:
        yield f"the console counts {counts} inverters"
    if not until(lambda: '"moved"' in cluster.run("report --by customer --feeder f2 --json").stdout, 20, 1):
        yield "the history never has the moved inverter on f2"

    cluster.must("lift w")
    needs(lambda: limits() == [5, 5, 5], "the lift")
    cluster.must("override x limit --at-most 0 --on feeder/f1 --reason work")
    sleep(2)
    if limits() != [0, 5, 5]:
        yield f"under an override on f1, the limits are {limits()}"
    switch(1)
    if not until(lambda: limits() == [0, 0, 5], 10):
        yield f"10 s after the section was switched back under that override, the limits are {limits()}"


main(story)
