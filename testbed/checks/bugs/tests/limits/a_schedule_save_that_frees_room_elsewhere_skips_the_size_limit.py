"""Three gateways have 0.8 MB of envelopes each. One file withdraws those, and gives a fourth gateway 2.4 MB, where 1 MB
is the limit. It should be refused, or else be followed. With --without, the file has no withdrawals, and is refused.
"""

import collections
import random
import time

from rig.equipment import Bus
from rig.grids.farm import SCHEDULED, Farm
from rig.story import WITHOUT, main, needs, time_until, write


def story(poletop):
    c = Farm(poletop)
    ours, others = [f"i{n}" for n in range(300)], [f"j{n}" for n in range(303)]
    c.init(
        bus=["id,controller", "b0,p1", "b1,p2", "b2,p2", "b3,p2"],
        inverter=[
            "id,bus,rated_kw",
            *(f"{it},b0,5" for it in ours),
            *(f"{it},b{n % 3 + 1},5" for n, it in enumerate(others)),
        ],
    )
    config = c.folder("bus/b0") / "gateway.toml"
    config.write_text("trust_clock = true\n" + config.read_text())
    c.start(*c.keepers, *c.poles, "bus/b0")
    equipment = Bus(c, "bus/b0", [f"inverter/{it}" for it in ours])
    c.deploy(SCHEDULED)
    first = int(time.time()) // 300 * 300 - 600
    times = [time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(first + 300 * k)) for k in range(288 * 14 + 1)]

    def rows(ids, kw):
        return (
            f"{it},{times[k]},{times[k + 1]},{kw if k < 12 else random.randint(100, 8000) / 1000}"
            for it in ids
            for k in range(len(times) - 1)
        )

    write("e.csv", "inverter,from,until,kw", *rows(others, 4), *(f"{it},{times[0]},{times[12]},4" for it in ours))
    c.must("schedule envelope --from e.csv")
    needs(lambda: all(equipment.held(it) == 4 for it in equipment.devices), "every inverter at its envelope of 4")
    write(
        "e.csv",
        "inverter,from,until,kw",
        *rows(ours, 2),
        *(f"{it},{times[0]},{times[-1]},none" for it in others if not WITHOUT),
    )
    if c.show("schedule envelope --from e.csv", most=330).returncode == 1:
        return False
    took = time_until(lambda: all(equipment.held(it) == 2 for it in equipment.devices), 30)
    print(
        "the saved envelope is 2. Limits, with how many inverters have each:",
        dict(collections.Counter(equipment.held(it) for it in equipment.devices)),
    )
    return took is None


main(story)
