"""A home has two inverters behind one client, with a MirrorUsagePoint each. One, at the end of a long cable, posts 1.12 pu, and the other 1.0.

Their powers are told apart by their points, but their voltages are not. Whichever is posted last is taken for the home's,
so the over-voltage is answered with 201 and then dropped. The home is told to export its whole rating, and `status` has no complaint.

Right: the highest of its meters, as with phases, and a limit of 0.
--without: the high one is posted last.
"""

import time

from common import INVERTER, POST_S, VOLTS, Homes, kind, reading
from rig.story import WITHOUT, main, needs

RULES = """input  voltage(home; pu: 0.7..1.3)    at home optional fresh 60 s.
output export_limit(home; kw: number) at home take min stop 0.
failsafe export_limit(H, 1.5) if home(H, _, _).
export_limit(H, Rated * clamp((1.1 - V) / 0.04, 0, 1)) if home(H, _, Rated), voltage(H, V).
"""


def story(poletop):
    homes = Homes(poletop, RULES)
    (client,) = homes.clients
    meters = [(client.declare(n, INVERTER, {n + 10: kind(VOLTS)}), n + 10, volts) for n, volts in ((1, 258), (2, 230))]
    client.go_on_polling()
    for _ in range(4):
        start = int(time.time()) - POST_S
        for point, meter, volts in reversed(meters) if WITHOUT else meters:
            client.post(point, meter, reading(volts, start))
        time.sleep(POST_S)
    needs(lambda: homes.value("voltage") and client.last_start is not None, "a voltage and a control", gap=0.3)
    if client.last_start > 0:
        print(homes.run("status").said)
        return f"one of its inverters posts 1.12 pu, but its voltage is {homes.value('voltage')}, and it may export {client.last_start} W"


main(story)
