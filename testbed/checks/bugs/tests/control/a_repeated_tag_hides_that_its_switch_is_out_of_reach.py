"""An area is cut off, and goes on closing its switch. A crew's tag is put on that switch, and `put` names it as out of reach. The operator gives
the same command again, now with `--wait`. It names nothing, and exits with 0, while the switch is still closed and has never heard of the tag.

--without: both commands have one `--id`.
"""

from time import sleep

from rig.grids.network import Network
from rig.story import WITHOUT, Void, main, needs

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
    cluster.init("--keepers s0,s1,s2", bus=["id,controller", "far,p0"], switch=["id,bus", "far,far"])
    cluster.start(*nodes, "bus/far")
    cluster.equip("bus/far", ["switch/far"], dict)
    cluster.deploy(PROGRAM)
    needs(lambda: cluster.record.value("switch/far", "close") == 1, "control")
    cluster.cut(["t0", "p0", "bus/far"])
    sleep(1)
    put = "put tag switch=far" + " --id tag" * WITHOUT
    if "switch/far" not in cluster.show(put).said:
        raise Void("the first `put` did not name the switch")
    if cluster.show(f"{put} --wait 5s").returncode == 0 and cluster.record.value("switch/far", "close") == 1:
        return "`put --wait` has succeeded, and the tagged switch is closed"
    return None


main(story)
