"""Three buses each have 100 inverters with two weeks of five-minute envelopes, which is within every stated limit. A
grid patch moves all the inverters to the first bus. It is saved with no warning. With --without, the envelopes are
for two days.
"""

import collections
import random
import time

from rig.equipment import Bus
from rig.grids.farm import SCHEDULED, Farm
from rig.story import WITHOUT, Void, main, needs, time_until, write

BUSES, EACH = 3, 100


def story(poletop):
    c = Farm(poletop)
    c.init(
        bus=["id,controller", *(f"b{b},p{b % 2 + 1}" for b in range(BUSES))],
        inverter=["id,bus,rated_kw", *(f"i{b}_{n},b{b},5" for b in range(BUSES) for n in range(EACH))],
    )
    gateways = [f"bus/b{b}" for b in range(BUSES)]
    for config in (c.folder(it) / "gateway.toml" for it in gateways):
        config.write_text("trust_clock = true\n" + config.read_text())
    c.start(*c.keepers, *c.poles, *gateways)
    every = [f"inverter/i{b}_{n}" for b in range(BUSES) for n in range(EACH)]
    equipment = [Bus(c, it, every) for it in gateways]
    c.deploy(SCHEDULED)
    first = int(time.time()) // 300 * 300 - 600
    times = [
        time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(first + 300 * k)) for k in range(288 * (2 if WITHOUT else 14))
    ]
    write(
        "e.csv",
        "inverter,from,kw",
        *(
            f"{it[9:]},{at},{4 if k < 12 else random.randint(0, 9999) / 1000}"
            for it in every
            for k, at in enumerate(times)
        ),
    )
    if c.show("schedule envelope --from e.csv --each 5m").returncode:
        raise Void("the schedule was refused")
    needs(
        lambda: all(equipment[n // EACH].held(it) == 4 for n, it in enumerate(every)),
        "every inverter at its envelope of 4",
    )
    write("put/inverter.csv", "id,bus", *(f"{it[9:]},b0" for it in every[EACH:]))
    if c.show("grid patch --put put --yes").returncode == 1:
        return False

    def values():
        return dict(collections.Counter(equipment[0].held(it) for it in every))

    moved = time_until(lambda: values() == {4: len(every)}, 30)
    print("limits at bus/b0, with how many inverters have each:", values(), "(the envelope is 4, and the fail-safe 1)")
    c.show("status", most=1500)
    write("f.csv", "inverter,from,kw", *(f"{it[9:]},{at},3" for it in every[:EACH] for at in times[:12]))
    c.show("schedule envelope --from f.csv --each 5m", most=400)
    cut = time_until(lambda: all(equipment[0].held(it) == 3 for it in every[:EACH]), 20)
    print("after a save that cuts the 100 inverters which never moved to 3:", values())
    if moved is None:
        c.kill("bus/b0")
        c.start("bus/b0")
        time.sleep(20)
        print("20 s after a restart of the gateway:", values())
        c.show("why i0_0")
    return moved is None or cut is None


main(story)
