"""A three-phase home posts its site's three voltages to neutral, up to 253 V. Its inverter posts one voltage for phase ABC, between lines: 438 V.

CSIP-AUS's test harness wants the code ABC of a three-phase device (https://github.com/bsgip/cactus-runner/pull/253), and the schema does not say
which voltage that is. The server takes the highest of both meters, finds 1.9 per unit wild, and drops the site's sound phases with it. A second home
posts only the voltage from A to B, which the SunSpec driver would divide by the root of three. Neither ever has a `voltage`.
`status` and the log say nothing, and `why` says that it "sends no such reading".

Right: 1.1 per unit for each, or else `status` says why there is none.
--without: both inverters post their voltage to neutral.
"""

import time

from common import AN, BN, CN, INVERTER, SITE, VOLTS, Homes, kind, reading
from rig.story import WITHOUT, main

RULES = """input  voltage(home; pu: 0.7..1.3) at home optional fresh 60 s.
output limit(home; kw: number)     at home take min.
failsafe limit(H, 1.5) if home(H, _, _).
limit(H, Rated * clamp((1.1 - V) / 0.04, 0, 1)) if home(H, _, Rated), voltage(H, V).
"""
ABC, AB = 224, 132


def story(poletop):
    homes, volts = Homes(poletop, RULES, 2), 253 if WITHOUT else 438
    first, second = homes.clients
    posts = [(first, first.declare(1, INVERTER, {10: kind(VOLTS, phase=ABC)}), 10, volts)]
    site = first.declare(2, SITE, {20 + n: kind(VOLTS, phase=it) for n, it in enumerate((AN, BN, CN))})
    posts += [(first, site, 20 + n, 251 + n) for n in range(3)]
    posts += [(second, second.declare(3, INVERTER, {30: kind(VOLTS, phase=AN if WITHOUT else AB)}), 30, volts)]
    for client in homes.clients:
        client.go_on_polling()
    for _ in range(3):
        for client, point, meter, value in posts:
            client.post(point, meter, reading(value))
        time.sleep(3)
    told = homes.run("status").said + homes.log("server")
    print(homes.run("why h1").said)
    if untold := [it for it in ("h1", "h2") if homes.value("voltage", it) is None and f"home/{it}" not in told]:
        return f"after three posts {' and '.join(untold)} have no voltage, and neither `status` nor the log names them"


main(story)
