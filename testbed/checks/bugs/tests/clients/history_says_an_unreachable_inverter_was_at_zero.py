"""An inverter with no timer is out of reach through a stop, and stays at 5 kW. The history says that it was in
fail-safe, and that its limit was from 0 to 0. With --without it is in reach, and really is at 0.
"""

from datetime import datetime, timezone
from time import sleep

from rig.grids.street import one_register, rated
from rig.story import WITHOUT, Void, main, needs


def story(poletop):
    c, device = one_register(poletop, rated(failsafe_kw=0))
    needs(lambda: device.registers.get(0) == 5000, "control")
    c.historian("--period 5s")
    device.is_on = WITHOUT
    sleep(2)
    c.must("stop --reason test")
    sleep(10)
    at, has = datetime.now(timezone.utc).isoformat(), device.registers[0] / 1000
    sleep(12)
    print(f"its register had {has} kW throughout", c.must(f"why i1 --at {at}"), sep="\n")
    past = c.ask(f"why i1 --at {at}")
    if past["is_gap"]:
        raise Void("it was not recorded")
    most = past["setpoints"][0].get("most")
    is_false = most is not None and most < has or has > 0 and "was in fail-safe" in past["summary"]
    return (
        [f"it had {has} kW, its fail-safe is 0, and the history has a limit of at most {most}: {past['summary']}"]
        if is_false
        else []
    )


main(story)
