"""A home has two single-phase inverters on different phases, with a usage point each. Both post a normal voltage, and then one falls silent.

The other goes on to post 1.12 pu. Phases are counted across the points, so its voltage is dropped for want of the silent one's phase.
The home keeps its old, normal voltage for as long as that is `fresh`, and may export its whole rating.

Right: the highest of its meters. A voltage waits for no other inverter, as it does not if both are on one phase.
--without: both are on one phase.
"""

import time

from common import AN, BN, INVERTER, POST_S, VOLTS, Homes, kind, reading
from rig.story import WITHOUT, main, needs, until

RULES = """input  voltage(home; pu: 0.7..1.3)    at home optional fresh 5 min.
output export_limit(home; kw: number) at home take min stop 0.
failsafe export_limit(H, 1.5) if home(H, _, _).
export_limit(H, Rated * clamp((1.1 - V) / 0.04, 0, 1)) if home(H, _, Rated), voltage(H, V).
"""


def story(poletop):
    homes = Homes(poletop, RULES)
    (client,) = homes.clients
    first = client.declare(1, INVERTER, {11: kind(VOLTS, phase=AN)})
    second = client.declare(2, INVERTER, {12: kind(VOLTS, phase=AN if WITHOUT else BN)})
    client.go_on_polling()
    client.post(second, 12, reading(230))
    client.post(first, 11, reading(230))
    needs(lambda: client.last_start == 5000, "its whole rating")
    for volts in (230, 258, 258):
        time.sleep(POST_S)
        client.post(first, 11, reading(volts))
    if not until(lambda: (client.last_start or 0) <= 1500, 8):
        print(homes.run("status").said)
        return f"its living inverter posts 1.12 pu, but its voltage is {homes.value('voltage')}, and it may export {client.last_start} W"


main(story)
