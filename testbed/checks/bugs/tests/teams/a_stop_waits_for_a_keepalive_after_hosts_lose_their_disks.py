"""Under `lease 10 min`, the four hosts of a calm site restart with empty disks. They do not know where their gateways are, and those do not
know that anything has happened. A stop then reaches each only with its next keepalive, up to 26 s later, though every link is well.

Right: no lease slows a stop at a gateway that is in reach. Every inverter is at 0 within 5 s.
--without: the hosts keep their disks.
"""

from time import sleep

from rig.grids.network import Network
from rig.grids.shared import STEPPED, Timed, program
from rig.story import WITHOUT, main, needs, now, until

AREA = ["s3", "p1", "p2", "p3"]
BUSES = ["bus/b0", "bus/b1"]


def story(poletop):
    others = {f"s{n}": f"k{n},substation" for n in range(3)}
    cluster = Network(poletop, others | {it: "a,substation" if it == "s3" else "a,pole" for it in AREA}, "clean")
    cluster.init(
        "--keepers s0,s1,s2",
        feeder=["id,controller", "f1,p1"],
        bus=["id,feeder,controller", "b0,f1,p1", "b1,f1,p1"],
        inverter=["id,bus,rated_kw", "i0,b0,10", "i1,b1,10"],
    )
    cluster.start(*cluster.controllers, *BUSES)
    for n, bus in enumerate(BUSES):
        Timed(cluster, bus, [bus, f"inverter/i{n}"], lambda bus=bus: {(bus, "voltage"): {"pu": 1.0}})
    cluster.deploy(program("lease 10 min.", STEPPED))

    def limits():
        return [cluster.record.held(f"inverter/i{n}") for n in range(2)]

    needs(lambda: limits() == [10, 10], "computed limits")
    sleep(8)
    cluster.kill(*AREA)
    if not WITHOUT:
        cluster.wipe(*AREA)
    cluster.start(*AREA)
    sleep(4)
    began = now()
    cluster.spawn("stop", "stop --reason fire")
    until(lambda: limits() == [0, 0], 35)
    print("the stop took", took := now() - began)
    if took > 5:
        yield f"the stop took {took:.1f} s to reach both inverters, with every node up and every link well"


main(story)
