"""A relay that curtails an inverter is on an RS-485 adapter that hears its own requests. Its map has one leased output with
`read_back = false`, and nothing to read. The driver learns of an echo only from a read, so it takes each write's echo for the answer.
The relay is switched off, and a cap is put. `watch` shows the cap as in force, and `status` finds nothing wrong.

Right: a device that does not answer is `unwritten`, and `status` says why (Q127). One read, even a refused one, would show the echo.
With --without, the adapter does not echo.
"""

from rig.grids.yard import CAPPED, Yard
from rig.modbus import StrictDevice, mapped
from rig.story import WITHOUT, main, needs, until

MAP = "[output.limit]\naddress = 10\nscale = 0.001\nread_back = false\n"


def story(poletop):
    device = StrictDevice(dict.fromkeys(range(20), 7))
    cluster = Yard(poletop, {"pv1": mapped("pv1", f'serial = "{device.on_serial(echoes=not WITHOUT)}"', MAP)}, CAPPED)
    needs(lambda: device.registers[10] == 5000, "control")
    device.is_on = False
    cluster.must("put cap inverter=pv1 kw=1")
    if not until(lambda: "unwritten" in cluster.row("limit", "pv1"), 15, 0.5):
        cluster.show("status")
        cluster.show("stop --timeout 5s")
        return f"the device is off and has {device.registers[10]} W"


main(story)
