"""An area is cut off from the keepers, and goes on commanding its switch. A crew's tag is put on that switch. The command says only "Saved",
though the area cannot hear of the tag, and can still close the switch. It should name the switch, and be able to wait for it.
"""

from time import sleep

from rig.equipment import ReadBack
from rig.grids.network import Network
from rig.links import heal
from rig.story import background, main, needs

PROGRAM = """table bus(id; controller) at controller.
table switch(id; bus) at bus.
fact tag(switch) at switch.
output close(switch; on: 0..1) at switch hold.
close(S, 1) if switch(S, _), not tag(S).
close(S, 0) if tag(S).
"""


def story(poletop):
    nodes = {f"s{n}": "a,substation" for n in range(3)} | {"t0": "b,substation", "p0": "b,pole"}
    cluster = Network(poletop, nodes)
    tables = {"bus": ["id,controller", "near,s0", "far,p0"], "switch": ["id,bus", "near,near", "far,far"]}
    cluster.init("--keepers s0,s1,s2", **tables)
    cluster.start(*nodes, "bus/near", "bus/far")
    for name in ("near", "far"):
        ReadBack(cluster, f"bus/{name}", [f"switch/{name}"], dict)
    cluster.deploy(PROGRAM)
    needs(lambda: cluster.record.value("switch/near", "close") == cluster.record.value("switch/far", "close") == 1, "control")
    cluster.cut(["t0", "p0", "bus/far"])
    sleep(1)

    if "OUT OF REACH" in cluster.show("put tag switch=near").said:
        yield "a tag is said to be out of reach of a switch that it is not for"
    if "switch/far" not in cluster.show("put tag switch=far --id far").said:
        yield "`put` does not name the switch that cannot get its tag"
        return
    if cluster.show("put tag switch=far --id far --wait 2s").returncode != 4:
        yield "a wait that ran out did not exit with 4"
    background(lambda: (sleep(3), heal()))
    waited = cluster.show("put tag switch=far --id far --wait 60s")
    if waited.returncode != 0 or cluster.record.value("switch/far", "close") != 0:
        yield "the wait did not end with the tag in force"


main(story)
