"""Four living meters report 10 kW each as optional readings, which only a view for the control room reads. Three are at buses
with no inverter. `watch` and SCADA give a short total as sound, for good, with no fault at all.
With --without each bus has an inverter, so that its gateway has work.
"""

from time import sleep

from rig.cluster import Cluster
from rig.equipment import Client
from rig.modbus import ModbusMaster
from rig.story import WITHOUT, main

RULES = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
input voltage(bus; pu: number) at bus.
input load(bus; kw: number) at bus optional.
output limit(inverter; kw: number) at inverter.
failsafe limit(I, 1) if inverter(I, _).
limit(I, 5) if inverter(I, B), voltage(B, _).
total(sum Kw) if load(_, Kw).
"""


def story(poletop):
    c, with_inverters = Cluster(poletop, poles=["p1", "p2", "p3"]), range(4 if WITHOUT else 1)
    c.init(bus=["id,controller", "b0,p1", "b1,p1", "b2,p2", "b3,p3"], inverter=["id,bus", *(f"i{n},b{n}" for n in with_inverters)])
    c.start(*c.controllers, *(f"bus/b{n}" for n in range(4)))
    for n in range(4):
        bus = f"bus/b{n}"
        Client(c, bus, {(bus, "voltage"): {"pu": 1}, (bus, "load"): {"kw": 10}}, [f"inverter/i{n}"] * (n in with_inverters))
    print(c.deploy(RULES))
    c.scada('modbus = { listen = "127.0.0.1:5020" }', 'measurement = [{ name = "t", relation = "total", column = "sum_kw", modbus = 0 }]')
    master = ModbusMaster()
    sleep(15)
    for line in "watch load --once", "watch total --once", "status", "scada scada.toml --check", "check program.rules --grid cluster/grid":
        c.show(line)
    return (shown := master.number(0)) not in (40, None) and f"SCADA gives a valid total of {shown}, and it is 40"


main(story)
