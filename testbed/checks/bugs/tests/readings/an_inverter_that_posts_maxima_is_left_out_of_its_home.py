"""A home has two inverters, with a usage point each. One posts averages. The other posts maxima, as py20305's demonstration device does for its power.

Maxima are dropped if any point of the home has another kind of reading, and the two are no twins, so neither is missed.
The stop is confirmed by the first one's 0 W, while the second posts 4 kW. Its 1.12 pu is dropped likewise. `status` has no complaint.

Right: a stop is confirmed only by a reading of the whole device, and the voltage is the highest of its meters.
--without: both post averages.
"""

import time

from common import INVERTER, LIMITED, POST_S, REVERSE, VOLTS, WATTS, Homes, kind, reading
from rig.story import WITHOUT, main, needs, until

AVERAGE, MAXIMUM = 2, 8


def story(poletop):
    homes = Homes(poletop, LIMITED + "input voltage(home; pu: number) at home optional fresh 60 s.\n")
    (client,) = homes.clients
    inverters = [(1, AVERAGE, 0, 230), (2, AVERAGE if WITHOUT else MAXIMUM, 4000, 258)]
    points = {
        n: client.declare(n, INVERTER, {10 + n: kind(WATTS, flowDirection=REVERSE, dataQualifier=how), 20 + n: kind(VOLTS, dataQualifier=how)})
        for n, how, _, _ in inverters
    }
    client.go_on_polling()
    homes.stop_and_see_it_started(client)
    for _ in range(2):
        time.sleep(POST_S + 1)
        start = int(time.time()) - POST_S
        for n, _, watts, volts in reversed(inverters):
            client.post(points[n], 10 + n, reading(watts, start))
            client.post(points[n], 20 + n, reading(volts, start))
    time.sleep(3)
    voltage = needs(lambda: homes.value("voltage"), "a voltage", gap=0.3)
    print(homes.run("overrides stop --timeout 1s").said, homes.run("status").said)
    if until(homes.stop_is_confirmed, 4, 0.5):
        yield f"the stop is confirmed, and `power` is {homes.value('power')} kW, while one of its two inverters posts 4 kW"
    if float(voltage) < 1.1:
        yield f"its voltage is {voltage}, while one of its two inverters posts 1.12 pu"


main(story)
