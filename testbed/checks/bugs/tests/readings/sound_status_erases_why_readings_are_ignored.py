"""A client dates its readings hours ahead, and its DERStatus rightly.

Clients do use two clocks: VOLTTRON's agent dates readings by its own machine, and its status by the server's Time
(services/core/IEEE_2030_5/ieee_2030_5/agent.py). The server rightly ignores the readings, and has a message for that. But it keeps one trouble for
each device, and the next sound post of any kind clears it. So the home has no `power`, and `status` lists nothing.

Right: `status` says that its readings are from the future for as long as they are.
--without: the client puts no status.
"""

import time

from common import INVERTER, LIMITED, NS, REVERSE, WATTS, Homes, kind, reading
from rig.story import WITHOUT, main


def story(poletop):
    homes, told = Homes(poletop, LIMITED), ""
    (client,) = homes.clients
    point = client.declare(1, INVERTER, {10: kind(WATTS, flowDirection=REVERSE)})
    client.go_on_polling()
    for _ in range(4):
        client.post(point, 10, reading(4000, int(time.time()) + 8 * 3600))
        if not WITHOUT:
            client.must("PUT", "der/1/ders", f"<DERStatus {NS}><readingTime>{int(time.time())}</readingTime></DERStatus>")
        time.sleep(3)
        told += homes.run("status").said
    if homes.value("power") is None and "home/h1" not in told:
        return "four readings from the future are ignored, and `status` never names the home"


main(story)
