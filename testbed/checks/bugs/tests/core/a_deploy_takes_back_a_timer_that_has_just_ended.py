"""`derate(I, 0) if hot(I) for 3 s` cuts inverters, a tick apart. Just then, a deploy removes another inverter from each gateway.
The heat goes on without a break, and no node fails. It is tried up to twenty times, on the grid of the check `memory`.

Right: "a timer that has run out stays true while its condition does" (docs/language.md), so the cut stays.
Wrong: an inverter that was cut within the last tick is written full power by the new plan, and is then cut again.

--without: the deploy comes a second later.
"""

from random import Random
from time import sleep

from drawn.remembered.field import INVERTERS, Field
from drawn.remembered.play import Play
from drawn.remembered.program import CUTS, TRIPS, Program
from rig.story import WITHOUT, main, now

LEAVING, STAYING = INVERTERS[:3], INVERTERS[3:]


def story(poletop):
    field, rng = Field(poletop, Program(2, True, TRIPS[0], CUTS[0], "")), Random(0)
    game, homes = Play(field, rng), field.homes
    game.revive(*field.controllers, *game.gateways)
    game.deploy(homes)
    game.mend()
    for _ in range(20):
        with field.lock:
            for n, device in enumerate(STAYING):
                field.trips[device].flip(now() + n // 3 * 0.2)
        sleep(rng.uniform(3.15, 3.35) + 1.5 * WITHOUT)
        game.deploy({it: gateway for it, gateway in homes.items() if it not in LEAVING})
        sleep(1.5)
        if field.wrong:
            break
        with field.lock:
            for device in STAYING:
                field.trips[device].flip(now())
        game.deploy(homes)
        sleep(1.5)
    return list(field.wrong.values())


main(story)
