"""A three-phase home's client gives each quantity a MirrorUsagePoint of its own, ten in all.

VOLTTRON's agent works so (services/core/IEEE_2030_5/example.config.yml), and envoy required it until
https://github.com/bsgip/envoy/pull/261. The server answers each with 201, but keeps eight, which the manual does not say. The first two are gone
before their first reading. When the client declares one again, as it should after a 404, that deletes the next which it is about to post to.
So every post of every round gets 404, and the home never has a reading. Nothing is logged.

Right: all ten are kept, or the ninth is refused with its cause.
--without: it has eight points.
"""

import time

from common import AN, BN, CN, HERTZ, INVERTER, LIMITED, SITE, VARS, VOLTS, WATTS, Homes, kind, reading
from rig.story import WITHOUT, main

METERS = [(INVERTER, kind(WATTS, flowDirection=19), 4000), (SITE, kind(WATTS), -3000)]
METERS += [(role, kind(VARS), 100) for role in (INVERTER, SITE)] + [(SITE, kind(HERTZ), 50)]
METERS += [(SITE, kind(VOLTS, phase=it), 240) for it in (AN, BN, CN)]
METERS += [] if WITHOUT else [(INVERTER, kind(VOLTS, phase=224), 241), (INVERTER, kind(HERTZ), 50)]


def story(poletop):
    homes = Homes(poletop, LIMITED)
    (client,) = homes.clients
    client.go_on_polling()

    def declare(n):
        return client.ask("POST", "/mup", client.point(1 + n, METERS[n][0], {100 + n: METERS[n][1]}))[1]

    time.sleep(2)
    logged, lost, points = len(homes.log("server")), 0, [declare(n) for n in range(len(METERS))]
    for _ in range(3):
        for n, point in enumerate(points):
            if point and client.ask("POST", point, client.posting(100 + n, reading(METERS[n][2])))[0] == 404:
                lost += 1
                declare(n)
        time.sleep(2)
    if lost:
        news = homes.log("server")[logged:].strip() or "nothing"
        return f"{lost} of {3 * len(points)} posts to points that got 201 get 404; `power` is {homes.value('power')}; logged: {news}"


main(story)
