"""Each of two loggers gives a SunSpec common model of its own, and then its inverter's. The inverters are swapped while the loggers are off.
Only the first common model is read, so the second inverter is sent the first one's cap, and nothing says so.

--without: the inverter's common model comes first.
"""

from time import sleep

from rig.grids.yard import CAPPED, Yard
from rig.story import WITHOUT, main, needs, until
from rig.sunspec import SunSpec, older

SECOND = 64001


def common(serial_number):
    return [0] * 48 + [int.from_bytes(serial_number, "big")] + [0] * 17


def logger(own, inverters):
    first, second = (inverters, own) if WITHOUT else (own, inverters)
    device = SunSpec({1: common(first), SECOND: common(second)} | older())
    device.registers[device.at[SECOND] - 2] = 1
    return device


def story(poletop):
    first, second = logger(b"L1", b"A1"), logger(b"L2", b"B2")
    yard = Yard(poletop, {"pv1": first.entry("pv1", "pv1"), "pv2": second.entry("pv2", "pv2")}, CAPPED)
    yard.must("put cap inverter=pv1 kw=2")
    needs(lambda: [first.percent(), second.percent()] == [40, 100], "the cap")
    first.is_on = second.is_on = False
    sleep(4)
    first.registers, second.registers = logger(b"L1", b"B2").registers, logger(b"L2", b"A1").registers
    first.is_on = second.is_on = True
    if not until(lambda: "other equipment answers" in yard.run("status").said, 15, 0.5):
        return f"nothing is said, and A1, whose cap is 40%, is at {second.percent()}%, and B2 at {first.percent()}%"
    return None


main(story)
