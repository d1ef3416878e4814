"""An inverter at 2 kW is taken out of gateway.toml while it is out of reach. A stop is given, and the inverter comes
back. Its gateway, which has the stop, writes it the unbounded fail-safe of 5 kW. With --without the stop comes
before the removal.
"""

from time import sleep

from rig.grids.street import STREET, one_register
from rig.story import WITHOUT, Void, main, needs, now

PROGRAM = (
    STREET
    + """failsafe limit(I, R) if inverter(I, _, R).
limit(I, 2) if inverter(I, B, _), voltage(B, _).
"""
)


def story(poletop):
    c, device = one_register(poletop, PROGRAM)
    needs(lambda: c.rows("limit") == {"i1": [2, "rule"]} and device.registers.get(0) == 2000, "control", gap=0.3)
    sleep(3)
    device.is_on = False
    sleep(2)
    steps = [lambda: c.wire("bus/b1"), lambda: c.must("stop --reason test")]
    for step in reversed(steps) if WITHOUT else steps:
        step()
        sleep(12)
    if 'has the override "stop"' not in c.log("bus/b1").replace('\\"', '"'):
        raise Void("the gateway does not have the stop")
    back, device.is_on = now(), True
    sleep(10)
    written = [word / 1000 for _, word in [(at, word) for at, _, word in device.writes if at > back]]
    print(
        f"written after it came back: {written} kW; it now has {device.registers[0] / 1000} kW;",
        c.must("overrides").strip(),
    )
    return [f"during a stop its gateway raised it from 2 kW to {max(written)} kW"] if any(written) else []


main(story)
