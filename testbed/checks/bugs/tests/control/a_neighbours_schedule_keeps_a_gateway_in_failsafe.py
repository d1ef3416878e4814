"""An area's substation is down. 288 rows are saved for each of 100 inverters at other gateways. b0, which reads no schedule, then loses its
link for 3.5 s. It stays in fail-safe until its pole has fetched every row of the others'.

--without: no rows are saved.  --no-substation: the area has none, and every controller is up.
--lift: b0's link holds, and a stop is lifted.
"""

import sys
import time

from rig.grids.network import Network
from rig.grids.tagged import AREA, PROGRAM
from rig.limits import ENVELOPES, write_envelopes
from rig.links import heal
from rig.story import WITHOUT, main, needs, time_until


def story(poletop):
    cluster = Network(poletop, {f"s{n}": "a,substation" for n in range(3)} | AREA, "standard")
    buses, record = [f"bus/b{n}" for n in range(6)], cluster.record
    if "--no-substation" in sys.argv:
        cluster.areas["s3"] = "a"
    cluster.init(
        "--keepers s0,s1,s2",
        bus=["id,controller", *(f"b{n},p0" for n in range(6))],
        inverter=["id,bus", *(f"i{n},b{1 + n % 5}" for n in range(100))],
    )
    cluster.start(*cluster.controllers, *buses)
    for bus in buses:
        cluster.equip(bus, [bus], lambda bus=bus: {(bus, "voltage"): {"pu": 1.0}})
    cluster.deploy(f"""{PROGRAM}table inverter(id; bus) at bus.
{ENVELOPES}output cap(inverter; kw: number) at inverter.
failsafe cap(I, 0) if inverter(I, _).
cap(I, A) if envelope(I, A, _, _, _, _, _, _, _).
""")
    needs(lambda: record.computed("bus/b0") == 10, "control")
    if "--no-substation" not in sys.argv:
        cluster.kill("s3")
        time.sleep(9)
    if "--lift" in sys.argv:
        cluster.must("stop --reason order")
    if not WITHOUT:
        cluster.must(write_envelopes([f"i{n}" for n in range(100)], 288))
    if "--lift" in sys.argv:
        cluster.must("lift stop")
    else:
        cluster.isolate(["bus/b0"])
        time.sleep(3.5)
        heal()
    took = time_until(lambda: record.computed("bus/b0") == 10, 90) or 90
    print(f"b0 was back in service after {took:.1f} s")
    return took > 5


main(story)
