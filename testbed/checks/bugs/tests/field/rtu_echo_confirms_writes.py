"""On an RS-485 adapter that hears its own requests, a write is confirmed by its echo, so a device that refuses the stop
confirms it.

Such adapters are common, and the driver seems to work on them, since it passes over the echo of most reads. But the
request of functions 5 and 6 is byte for byte its own answer. With `read_back = false`, a value that the device
refuses, or never hears, is shown as written.

An echo should not count as an answer. The line has shown the echo of every read, and this one comes before any
device could answer.
"""

from rig.grids.yard import CAPPED, Yard
from rig.modbus import Refusal, StrictDevice, mapped
from rig.story import WITHOUT, main, needs

MAP = "[input.level]\nraw = { address = 1 }\n[output.limit]\naddress = 10\nscale = 0.001\nread_back = false\n"


class Stubborn(StrictDevice):
    refuses = False

    def write(self, address, words):
        if self.refuses:
            raise Refusal(3)
        super().write(address, words)


def story(poletop):
    device = Stubborn(dict.fromkeys(range(20), 7))
    entry = mapped("pv1", f'serial = "{device.on_serial(echoes=not WITHOUT)}"', MAP)
    cluster = Yard(poletop, {"pv1": entry}, CAPPED)
    cluster.checked("put cap inverter=pv1 kw=2")
    needs(lambda: device.registers[10] == 2000 and cluster.row("limit", "pv1")[:2] == ["2", "rule"], "the cap", gap=0.2)
    device.refuses = True
    stop = cluster.run("stop")
    if device.registers[10] != 0 and "have NOT" not in stop.stdout + stop.stderr:
        return f"the device refused the stop and holds 2 kW, and `stop` said: {stop.stdout.strip().splitlines()[-1]}"


main(story)
