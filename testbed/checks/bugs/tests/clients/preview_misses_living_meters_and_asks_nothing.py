"""A deploy begins to cut the inverters while the total of 40 kW is over 30. Its preview lacks two living meters,
so it says that nothing would move, and is saved with no question. With --without every gateway has work, and it must be confirmed.
"""

from time import sleep

from rig.grids.loads import RULES, loads
from rig.story import WITHOUT, main, write


def story(poletop):
    c = loads(poletop, inverters=4 if WITHOUT else 1)
    sleep(10)
    write("next.rules", RULES.replace("limit(I, 5) if", "limit(I, clamp(30 - T, 0, 5)) if total(T),"))
    done = c.show("deploy next.rules")
    sleep(8)
    print(c.record.state("inverter/i0"))
    return done.returncode == 0 and c.record.held("inverter/i0") == 0 and "every inverter was cut to 0, and nothing was asked"


main(story)
