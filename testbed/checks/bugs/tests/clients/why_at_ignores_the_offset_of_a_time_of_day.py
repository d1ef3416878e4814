"""`why --at 03:59:10-05:00` ("A time may also be 14:30, or have an offset") drops the offset in silence, and answers
for another time. With --without the same time has its date.
"""

import json
import time
from datetime import datetime, timedelta, timezone
from time import sleep

from rig.grids.street import STREET, street
from rig.story import WITHOUT, main
from rig.sunspec import Inverter

PROGRAM = (
    STREET
    + """failsafe limit(I, 0) if inverter(I, _, _).
limit(I, 2) if inverter(I, B, _), voltage(B, _).
"""
)


def story(poletop):
    c, inverter = street(poletop, 1), Inverter(103)
    c.wire("bus/b1", inverter.entry("i1", "b1"))
    c.start(*c.controllers, "bus/b1")
    c.deploy(PROGRAM)
    c.historian()
    sleep(14)
    then = int(time.time()) - 6
    local = datetime.fromtimestamp(then, timezone(timedelta(hours=-1)))
    at = local.isoformat() if WITHOUT else local.timetz().isoformat()
    done = c.run(f"why i1 --at {at} --json")
    if done.returncode and not done.stdout:
        return [f"--at {at} is refused: {done.stderr}"]
    said = json.loads(done.stdout)
    off = said["at_ms"] / 1000 - then
    return [f"--at {at} is answered for a time {off:.0f} s away: {said['summary']}"] if off else []


main(story)
