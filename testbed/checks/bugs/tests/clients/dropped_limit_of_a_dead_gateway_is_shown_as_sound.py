"""A gateway is dead, and its inverters stay at 8 kW. SCADA rightly has their limit as invalid. A deploy then drops `limit`,
and SCADA, `watch` and `why` give the fail-safe of 2 kW as sound, though it was never written. With --without the gateway lives.
"""

from time import sleep

from rig.grids.coop import RULES, bench
from rig.modbus import ModbusMaster
from rig.screens import POINTS
from rig.story import WITHOUT, main

OTHER = RULES.split("output")[0] + "output q(bus; k: number) at bus.\nfailsafe q(B, 0) if bus(B, _, _).\nq(B, 1) if voltage(B, _).\n"


def story(poletop):
    c, units = bench(poletop)
    c.scada(*POINTS)
    master = ModbusMaster()
    if not WITHOUT:
        c.kill("bus/b1")
    sleep(8)
    print("before the deploy SCADA has", master.number(0))
    c.deploy(OTHER, "--leave limit=unwritten")
    sleep(12)
    c.show("why i1")
    if (shown := master.number(0)) not in (None, units["i1"].kw):
        yield f"SCADA gives {shown} as valid, and the inverter holds {units['i1'].kw}"
    rows = c.ask("watch limit --once")
    if rows["table"]["rows"][0][1] not in ("", units["i1"].kw) and ["i1"] not in rows["doubtful"]:
        yield f"watch gives {rows['table']['rows'][0]}, and nothing is in doubt"


main(story)
