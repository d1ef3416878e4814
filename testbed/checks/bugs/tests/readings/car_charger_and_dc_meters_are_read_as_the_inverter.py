"""Beside its inverter's, a client posts a point for a car charger (role 0x45, isPEV), and one for its battery's DC side (0x69, isDC).

The schema's RoleFlagsType has these bits, and a public CSIP-AUS gateway for chargers sends 0x45. The server looks only at the
bit for the whole site, and takes every other point for the inverter's AC terminals. The charger's 7 kW becomes power that the
home generates, and the battery's 262 V DC becomes 1.139 per unit of the grid's voltage, which cuts the limit to 0.

Right: `power` is 2 kW and `voltage` is 1, from the inverter's own point.
--without: only that point is posted.
"""

import time

from common import AN, FORWARD, INVERTER, POST_S, SITE, VOLTS, WATTS, Homes, kind, reading
from rig.story import WITHOUT, main, needs

RULES = """input  power(home; kw: number)     at home optional fresh 60 s.
input  voltage(home; pu: 0.7..1.3) at home optional fresh 60 s.
output limit(home; kw: number)     at home take min.
failsafe limit(H, 1.5) if home(H, _, _).
limit(H, Rated * clamp((1.1 - V) / 0.04, 0, 1)) if home(H, _, Rated), voltage(H, V).
"""


def story(poletop):
    homes = Homes(poletop, RULES)
    (client,) = homes.clients
    posts = [(INVERTER, kind(WATTS, flowDirection=FORWARD), 2000), (SITE, kind(VOLTS, phase=AN), 230)]
    if not WITHOUT:
        posts += [("45", kind(WATTS, flowDirection=FORWARD), 7000), ("69", kind(VOLTS), 262)]
    client.go_on_polling()
    start = int(time.time()) - POST_S
    for n, (role, meter, value) in enumerate(posts):
        client.post(client.declare(1 + n, role, {10 + n: meter}), 10 + n, reading(value, start))
    needs(lambda: homes.value("power") and homes.value("voltage"), "readings", gap=0.3)
    time.sleep(4)
    kw, pu = homes.value("power"), homes.value("voltage")
    if (kw, pu) != (2, 1):
        return f"`power` is {kw} kW for 2, `voltage` is {pu} for 1, and the limit is {client.last_start} W for 5000"


main(story)
