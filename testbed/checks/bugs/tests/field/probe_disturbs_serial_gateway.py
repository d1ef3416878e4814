"""A plain `poletop probe` of a serial port that a gateway is using sends the gateway's inverter to its fail-safe, and
blames the device.

docs/drivers.md says to stop the gateway only for `--try-limit`. But neither program locks the port, so the probe
flushes it, sets its own speed, and takes the gateway's answers. The probe then says that the device "has answered
late".

The second to open a port should be refused, and told that it is in use.
"""

import time

from rig.grids.yard import TABLES, Yard
from rig.story import WITHOUT, main, needs
from rig.sunspec import SunSpec, older

PROGRAM = TABLES + "input voltage(bus; pu: number) at bus.\nlimit(I, 2) if inverter(I, B, _), voltage(B, _).\n"


def story(poletop):
    inverter = SunSpec(older())
    port = inverter.on_serial(delay_s=0.01)
    cluster = Yard(poletop, {"pv1": inverter.entry("pv1", "pv1", port)}, PROGRAM)
    needs(lambda: inverter.percent() == 40, "the limit", gap=0.2)
    time.sleep(3)
    for count in range(1, 9):
        inverter.writes.clear()
        logged = len(cluster.log("bus/pv1"))
        time.sleep(2) if WITHOUT else cluster.run(["probe", port, "--baud", "115200"])
        time.sleep(2)
        has_failed_safe = any(address == inverter.at[123] + 3 and word == 0 for _, address, word in inverter.writes)
        if has_failed_safe and "unreachable" in cluster.log("bus/pv1")[logged:]:
            return f"probe number {count}, which only reads, sent a running inverter from 2 kW to its fail-safe"


main(story)
