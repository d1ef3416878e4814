"""A single-phase home's client declares voltage meters for all three phases, and posts only the one that it has.

open-dynamic-export, a CSIP-AUS client in use in Australian homes, does just this: its list of meters is fixed, and it leaves out
readings that it lacks (https://github.com/longzheng/open-dynamic-export/pull/24). The server waits for the other two phases
for ever. So this home's 257.6 V never reaches the rules, and under the manual's own program every home of its feeder goes on
exporting its whole rating. The manual has that rule, and `status` names the home, but no setting gets such a client read.

Right: a voltage of 1.12 and a limit of 0. A phase that has never been posted is no phase, as for a SunSpec inverter.
--without: the client declares only the phase that it has.
"""

import time

from common import AN, BN, CN, SITE, VOLTS, Homes, kind, reading
from rig.story import WITHOUT, main, needs

RULES = """input  voltage(home; pu: 0.7..1.3)    at home optional fresh 60 s.
output export_limit(home; kw: number) at home take min stop 0.
failsafe export_limit(H, 1.5) if home(H, _, _).
peak(C, max V) if home(H, C, _), voltage(H, V).
export_limit(H, Rated * clamp((1.1 - V) / 0.04, 0, 1)) if home(H, C, Rated), peak(C, V).
"""


def story(poletop):
    homes = Homes(poletop, RULES, 2)
    high, near = homes.clients
    phases = [AN] if WITHOUT else [AN, BN, CN]
    its = high.declare(1, SITE, {10 + n: kind(VOLTS, phase=it, powerOfTenMultiplier=-1) for n, it in enumerate(phases)})
    other = near.declare(2, SITE, {20: kind(VOLTS, phase=AN)})
    for client in homes.clients:
        client.go_on_polling()
    for _ in range(4):
        high.post(its, 10, reading(2576))
        near.post(other, 20, reading(235))
        time.sleep(4)
    needs(lambda: homes.value("voltage", "h2"), "the neighbour's voltage")
    print(homes.run("status").said)
    if homes.value("voltage") is None:
        return f"after four posts of 1.12 pu h1 has no voltage, and it is told to export up to {high.last_start} W, not 0"


main(story)
