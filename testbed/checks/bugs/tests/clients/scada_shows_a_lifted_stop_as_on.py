"""A keeper is down while a stop is lifted, and is then the only one up. The outstation shows the stop as on and valid
for as long as that lasts, and confirms a new command to stop, while the inverter runs. With --without that keeper
hears of the lift.
"""

from time import sleep

from rig.cluster import KEEPERS
from rig.grids.street import one_inverter, rated
from rig.modbus import ModbusMaster
from rig.story import WITHOUT, Void, main, needs, now, until


def story(poletop):
    c, inverter = one_inverter(poletop, rated(failsafe_kw=0), 701)
    c.scada('modbus = { listen = "127.0.0.1:5020" }', 'stop = [{ name = "stop", modbus = 0 }]')
    master = ModbusMaster()
    needs(lambda: master.coil(0) == 0, "the stop point")
    if master.set_coil(0, True):
        raise Void("the stop was not saved")
    needs(lambda: inverter.limit_kw() == 0, "the stop")
    behind = next(it for it in KEEPERS if it != c.leader())
    sleep(2)
    if not WITHOUT:
        c.kill(behind)
    c.must("lift stop --force")
    needs(lambda: inverter.limit_kw() == 5 and master.coil(0) == 0, "the lift")
    sleep(2)
    c.kill(*(it for it in KEEPERS if it in c.processes))
    c.start(behind)
    began, seen, wrong = now(), [], []
    while now() < began + 45:
        seen.append((round(now() - began), master.coil(0), inverter.limit_kw()))
        sleep(1)
    print("seconds, stop point (None is invalid), inverter's limit:", seen[::4])
    if false := [it for it in seen if it[1] == 1 and it[2] > 0]:
        wrong.append(
            f"the stop point read ON and valid from {false[0][0]} s to {false[-1][0]} s, while the inverter had {false[-1][2]} kW"
        )
    outcome = master.set_coil(0, True)
    is_stopped = until(lambda: inverter.limit_kw() == 0, 15)
    print(
        f"the master gives the stop again: exception {outcome} (0 is confirmed); the inverter then has {inverter.limit_kw()} kW"
    )
    c.start(*(it for it in KEEPERS if it != behind))
    c.leader()
    sleep(8)
    in_force = c.ask("overrides")["overrides"]
    print(f"with all keepers back: {len(in_force)} overrides, and the inverter has {inverter.limit_kw()} kW")
    if outcome == 0 and not is_stopped and not in_force:
        wrong.append(
            f"a command to stop was confirmed as saved; it was never saved or passed on, and the inverter stayed at {inverter.limit_kw()} kW"
        )
    return wrong


main(story)
