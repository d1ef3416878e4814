"""An override holds feeder f2 at 0. A fact switches a bus onto f2 while its gateway is cut off, with `--wait`. The command names no device and
exits with 0, though the inverter on that bus has not heard of the override, and runs on.

--without: the gateway is not cut off.
"""

from time import sleep

from rig.grids.network import Network
from rig.story import WITHOUT, main, needs, until

PROGRAM = """table feeder(id; controller) at controller.
table bus(id; feeder, controller) at controller.
table inverter(id; bus) at bus.
fact fed_from(bus; feeder) at bus.
view on(bus, feeder) topology.
on(B, F) if fed_from(B, F).
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
limit(I, 5) if inverter(I, _).
"""


def story(poletop):
    nodes = {f"s{n}": "a,substation" for n in range(3)} | {"t0": "b,substation", "p0": "b,pole"}
    cluster = Network(poletop, nodes)
    cluster.init(
        "--keepers s0,s1,s2",
        feeder=["id,controller", "f1,t0", "f2,s0"],
        bus=["id,feeder,controller", "far,f1,p0", "near,f2,s0"],
        inverter=["id,bus", "far,far", "near,near"],
    )
    cluster.start(*nodes, "bus/far", "bus/near")
    for name in ("near", "far"):
        cluster.equip(f"bus/{name}", [f"inverter/{name}"], dict)
    cluster.deploy(PROGRAM)
    cluster.must("override work limit --at-most 0 --on feeder/f2 --reason crew")
    needs(lambda: [cluster.record.held(f"inverter/{it}") for it in ("near", "far")] == [0, 5], "the override")
    if not WITHOUT:
        cluster.cut(["t0", "p0", "bus/far"])
    sleep(1)
    waited = cluster.show("put fed_from bus=far feeder=f2 --wait 5s")
    if waited.returncode == 0 and not until(lambda: cluster.record.held("inverter/far") == 0, 10):
        return f"`put --wait` has succeeded, and the switched inverter is at {cluster.record.state('inverter/far')}"
    return None


main(story)
