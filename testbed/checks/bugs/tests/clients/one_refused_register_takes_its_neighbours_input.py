"""A meter refuses one register, of an input that the program does not even read. The voltage in the register beside it
is then missing for good, and the feeder fails safe, though "only the inputs that need it are missing". With
--without the two are not adjacent.
"""

from time import sleep

from rig.grids.street import STREET, street
from rig.modbus import Device, Refusal, mapped
from rig.story import WITHOUT, main, needs
from rig.sunspec import Inverter

PROGRAM = (
    STREET
    + """failsafe limit(I, 0) if inverter(I, _, _).
limit(I, R) if inverter(I, B, R), voltage(B, _).
"""
)
OTHER = 5 if WITHOUT else 1


class Meter(Device):
    refuses = False

    def read(self, address, count):
        if self.refuses and address <= OTHER < address + count:
            raise Refusal(4)
        return super().read(address, count)


def story(poletop):
    c, meter, inverter = street(poletop, 1), Meter({0: 1000}), Inverter(701)
    c.wire(
        "bus/b1",
        inverter.entry("i1"),
        mapped(
            "b1",
            meter.place,
            f"[input.voltage]\npu = {{ address = 0, scale = 0.001 }}\n[input.heat]\nc = {{ address = {OTHER} }}",
            "bus",
        ),
    )
    c.start(*c.controllers, "bus/b1")
    c.deploy(PROGRAM)
    needs(lambda: c.rows("limit") == {"i1": [5, "rule"]}, "control", gap=0.3)
    meter.refuses = True
    sleep(15)
    return (
        []
        if "b1" in c.rows("voltage")
        else [f"after 15 s the voltage is still missing, and the limit is {c.rows('limit')}"]
    )


main(story)
