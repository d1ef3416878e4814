"""A DNP3 master's link breaks for 20 s, with no close reaching the outstation. Meanwhile an alarm row comes and goes.
The master connects again, and is never told of it. With --without the master's close arrives, and the outage is as
long.
"""

from time import sleep

from rig.dnp3 import Dnp3Master
from rig.grids.street import STREET, one_inverter
from rig.links import Proxy
from rig.modbus import ModbusMaster
from rig.story import WITHOUT, main, needs, now

PROGRAM = (
    STREET
    + """failsafe limit(I, 0) if inverter(I, _, _).
limit(I, R) if inverter(I, B, R), voltage(B, _).
alarm high(bus) at bus.
high(B) if voltage(B, V), V > 1.1.
"""
)


def story(poletop):
    c, inverter = one_inverter(poletop, PROGRAM, 103)
    c.scada(
        'dnp3 = [{ listen = "127.0.0.1:20000" }]',
        'modbus = { listen = "127.0.0.1:5020" }',
        'indication = [{ name = "b1 high", relation = "high", key = ["b1"], dnp3 = 0, modbus = 0 }]',
    )
    link, witness, wrong = Proxy(20001, ("127.0.0.1", 20000)), ModbusMaster(), []
    master = Dnp3Master(20001)
    needs(lambda: (0, 0) in master.binary_events(), "the first event", gap=0.5)
    for _ in range(3):
        master.call(2, bytes([80, 1, 0, 7, 7, 0]))
        master.binary_events()
        began = now()
        if not WITHOUT:
            link.cut()
        master.close()
        inverter.pu = 1.2
        needs(lambda: witness.indication(0) == 1, "the alarm in the outstation", 9)
        sleep(1)
        inverter.pu = 1
        needs(lambda: witness.indication(0) == 0, "its end in the outstation", 9)
        sleep(max(0, began + 20 - now()))
        master, events = Dnp3Master(20001), []
        for _ in range(20):
            events += master.binary_events()
            sleep(1)
        flags = master.indications
        print(f"events after the outage: {events}; restart flag {flags[0] >> 7}, overflow flag {flags[1] >> 3 & 1}")
        if (0, 1) not in events:
            wrong.append(f"the outstation had the alarm on and then off, and the master got only {events}")
    return wrong


main(story)
