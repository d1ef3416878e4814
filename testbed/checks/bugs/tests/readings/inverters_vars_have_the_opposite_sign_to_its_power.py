"""A solar inverter posts 4,000 W and 1,500 var that it gives to the grid, both above 0 and with no `flowDirection`.

That is CSIP-AUS's convention for a device's own readings, as its test harness has it
(https://github.com/bsgip/cactus-runner/pull/265 and /pull/264). The manual asks for `forward` only for a battery. Without that column the
server takes the watts as generated, and the vars as absorbed: `power` is 4 and `vars` is -1.5. Nothing says so.

Right: `vars` is 1.5, in the same direction as `power` (or there is no `vars`, with the reason).
--without: the same flows are posted as reverse.
"""

from common import INVERTER, LIMITED, REVERSE, VARS, WATTS, Homes, kind, reading
from rig.story import WITHOUT, main, needs, until


def story(poletop):
    homes = Homes(poletop, LIMITED + "input vars(home; kvar: number) at home optional fresh 60 s.\n")
    (client,) = homes.clients
    flow = REVERSE if WITHOUT else None
    point = client.declare(1, INVERTER, {10: kind(WATTS, flowDirection=flow), 11: kind(VARS, flowDirection=flow)})
    client.go_on_polling()
    client.post(point, 10, reading(4000))
    client.post(point, 11, reading(1500))
    kw = needs(lambda: homes.value("power"), "the power", gap=0.3)
    kvar = until(lambda: homes.value("vars"), 6, 0.3)
    if kvar and kvar < 0:
        return f"it gives out 4 kW and 1.5 kvar, and is shown with {kw} kW and {kvar} kvar"


main(story)
