"""A client of the socket once sent a reading named `clock`, and is then replaced by one that does not. A program that reads `clock` is deployed.

Right: nothing stands in for the gateway's own clock any longer, which is trusted, so the rules give 5 kW (docs/language.md, "Time").
Wrong: a real gateway never withdraws an input. The dead one hides its clock, and the inverter stays in fail-safe until the gateway restarts.

--without: the first client's reading has another name.
"""

import time

from rig.equipment import Client
from rig.grids.network import Network
from rig.story import WITHOUT, main, needs, until

PROGRAM = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
input clock(inverter; day: number, hour: number) at inverter.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
limit(I, 5) if clock(I, Day, _), Day > 0.
"""
I0 = "inverter/i0"


def story(poletop):
    cluster = Network(poletop, {f"s{n}": "a,substation" for n in range(3)} | {"p0": "a,pole"})
    cluster.init(bus=["id,controller", "a,p0"], inverter=["id,bus", "i0,a"])
    cluster.start(*cluster.controllers, "bus/a")
    first = Client(cluster, "bus/a", {(I0, "calendar" if WITHOUT else "clock"): {"day": 1, "hour": 2}})
    needs(lambda: len(first.lags) > 5, "its readings")
    first.is_on = False
    time.sleep(3)
    second = Client(cluster, "bus/a", {}, [I0])
    cluster.deploy(PROGRAM)
    return not until(lambda: second.computed(I0) == 5, 20) and f"20 s after the deploy the inverter has {second.state(I0)}"


main(story)
