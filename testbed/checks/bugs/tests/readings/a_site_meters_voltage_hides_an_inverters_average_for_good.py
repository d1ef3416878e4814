"""A home's site meter posts the voltage of the moment, 1.0 pu. Its inverter then posts its average over the last period, 1.12 pu.

As the site's is posted, the inverter's last began two periods ago, and so counts as silent. The sample is the site's alone, dated now.
The inverter's new reading makes a sample that is dated a period ago, which is dropped as older. That repeats at every round.
So the over-voltage is answered with 201 and never counts. The home may export its whole rating, and `status` has no complaint.

Right: the highest of its meters, as docs/ieee-2030-5.md says, and a limit of 0.
--without: the site meter posts an average too.
"""

import time

from common import INVERTER, POST_S, SITE, VOLTS, Homes, kind, reading
from rig.story import WITHOUT, main, needs

RULES = """input  voltage(home; pu: 0.7..1.3)    at home optional fresh 60 s.
output export_limit(home; kw: number) at home take min stop 0.
failsafe export_limit(H, 1.5) if home(H, _, _).
export_limit(H, Rated * clamp((1.1 - V) / 0.04, 0, 1)) if home(H, _, Rated), voltage(H, V).
"""
INSTANTANEOUS = 12


def story(poletop):
    homes = Homes(poletop, RULES)
    (client,) = homes.clients
    of_the_site = kind(VOLTS) if WITHOUT else kind(VOLTS, dataQualifier=0, accumulationBehaviour=INSTANTANEOUS)
    site, inverter = client.declare(1, SITE, {11: of_the_site}), client.declare(2, INVERTER, {12: kind(VOLTS)})
    client.go_on_polling()
    for _ in range(4):
        now = int(time.time())
        client.post(site, 11, reading(230, now - POST_S) if WITHOUT else reading(230, now, 0))
        client.post(inverter, 12, reading(258, now - POST_S))
        time.sleep(POST_S)
    needs(lambda: homes.value("voltage") and client.last_start is not None, "a voltage and a control", gap=0.3)
    if client.last_start > 0:
        print(homes.run("status").said)
        return f"its inverter has posted 1.12 pu four times, but its voltage is {homes.value('voltage')}, and it may export {client.last_start} W"


main(story)
