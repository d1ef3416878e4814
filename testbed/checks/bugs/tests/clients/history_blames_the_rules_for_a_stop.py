"""`why --at` a time at which an operator's stop held an inverter at 0 says that the rules did, or a high voltage. With
--without a rule really holds it.
"""

import time
from datetime import datetime, timezone
from time import sleep

from rig.grids.street import WITH_CAPS, one_inverter
from rig.story import WITHOUT, Void, main


def story(poletop):
    c, inverter = one_inverter(poletop, WITH_CAPS, 103)
    c.historian("--period 10s")
    hold, free = (
        ("put cap inverter=i1 kw=0", "delete cap inverter=i1") if WITHOUT else ("stop --reason order", "lift stop")
    )
    stamp = lambda: datetime.now(timezone.utc).isoformat()
    next_period = lambda: sleep(10 - time.time() % 10)
    next_period(), next_period()
    times = {}
    sleep(2), c.must(hold), sleep(2)
    times["held for a few seconds"] = stamp()
    sleep(1), c.must(free), next_period()
    sleep(2), c.must(hold), next_period(), sleep(5)
    times["held throughout, at 1.0 pu"] = stamp()
    next_period()
    inverter.pu = 1.045
    sleep(5)
    times["held throughout, at 1.045 pu"] = stamp()
    next_period(), sleep(4)
    wrong = []
    for what, at in times.items():
        said = c.must(f"why i1 --at {at}")
        print(f"-- {what}\n{said}")
        first = said.splitlines()[0]
        if "gap" in first:
            raise Void("it was not recorded")
        if (
            not WITHOUT
            and not any(word in first for word in ("override", "stop"))
            and ("by the rule" in first or "while bus" in first)
        ):
            wrong.append(f"{what} by a stop: {first}")
        elif not WITHOUT and 'because "order"' not in first:
            wrong.append(f"{what}, and the stop is not named: {first}")
    return wrong


main(story)
