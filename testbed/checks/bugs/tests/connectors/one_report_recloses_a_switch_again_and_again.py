"""A capacitor bank is a `hold` output under a slow meter (`fresh 11 min`). One report of a low voltage closes it. The bank's own protection then opens it, three times.
The meter has not reported again. docs/time.md: "One report acts only once. If ... a `hold` command depends on slow meters, it acts again only after they have all
reported again". And the drivers' page: a device that differs is put right only "on readings from after the change".
But the driver judges that by the date of the answer, and a slow meter's sample is dated as if it were new. So it closes the bank again each time, on that one old report.

Right: one command, until the meter reports again.
With --without, nothing opens the bank.
"""

import time

from rig.cluster import Cluster
from rig.equipment import Equipment
from rig.modbus import Device, mapped
from rig.story import WITHOUT, main, needs, until

PROGRAM = """table  bus(id; controller)         at controller.
table  capacitor(id; bus)          at bus.
input  voltage(bus; pu: number)    at bus fresh 11 min.
output switch(capacitor; on: 0..1) at capacitor hold.
switch(C, 1) if capacitor(C, B), voltage(B, V), V < 0.97.
switch(C, 0) if capacitor(C, B), voltage(B, V), V > 1.03.
"""


def story(poletop):
    cluster, bank = Cluster(poletop, poles=[]), Device({0: 0})
    cluster.init(bus=["id,controller", "b,s1"], capacitor=["id,bus", "c1,b"])
    cluster.wire("bus/b", mapped("c1", bank.place, "output.switch = { address = 0 }", "capacitor"))
    cluster.start(*cluster.controllers, "bus/b")
    cluster.deploy(PROGRAM)
    time.sleep(6)
    meter = Equipment(cluster, "bus/b", ["bus/b"], lambda: {("bus/b", "voltage"): {"pu": 0.95}}, period=300)
    needs(lambda: bank.registers[0] == 1, "the command")
    for _ in range(3):
        time.sleep(3)
        if not WITHOUT:
            bank.registers[0] = 0
        until(lambda: bank.registers[0] == 1, 8)
    commands = [(round(at - meter.taken, 1), value) for at, value in bank.written(0)]
    print(f"{len(meter.lags)} report; seconds from it, and commands:", commands)
    if len(commands) > 1:
        yield f"one report gave {len(commands)} commands to close"


main(story)
