"""A solar inverter of 100 kW, with no battery and so no `forward`, once posts that it draws 250 W as it stands by.

The server concludes that it can take power in, and its disk keeps that. From then on none of its posts gives a `power`, even of 80 kW,
until an operator gives it a `forward`. The manual asks that only of a battery, and release 0.6.0 went on reading it.

Right: `power` follows its posts. A draw of a quarter of a percent of its rating shows no battery.
--without: it draws 150 W.
"""

import time

from common import INVERTER, LIMITED, POST_S, REVERSE, WATTS, Homes, kind, reading
from rig.story import WITHOUT, main, needs, until


def story(poletop):
    homes = Homes(poletop, LIMITED, rated_kw=100)
    (client,) = homes.clients
    point = client.declare(1, INVERTER, {10: kind(WATTS, flowDirection=REVERSE)})
    client.go_on_polling()
    client.post(point, 10, reading(2000))
    needs(lambda: homes.value("power") == 2, "the power", gap=0.3)
    for watts in (-150 if WITHOUT else -250, 40_000, 80_000):
        time.sleep(POST_S / 2)
        client.post(point, 10, reading(watts))
    if not until(lambda: homes.value("power") == 80, 5, 0.3):
        print(homes.run("status").said)
        return f"it posts 80 kW, and `power` is {homes.value('power')} kW"


main(story)
