"""A home's client posts its site's meter. It restarts, declares that point under new mRIDs, as some clients do at each start, and posts on.

Site meters are not told apart by their points, but their points are counted. So the server waits for a second site meter, which can never come.
`site` is read, and `status` names no cause. Yet no stop, override or `put --wait` is confirmed by that meter ever again. Release 0.6.0 confirmed them.

Right: a stop that the home obeys and measures is confirmed.
--without: the client keeps its mRIDs.
"""

import time

from common import POST_S, REVERSE, SITE, WATTS, Homes, kind, reading
from rig.story import WITHOUT, main, needs, until

RULES = """input  site(home; kw: number)         at home optional fresh 60 s.
output export_limit(home; kw: number) at home take min stop 0.
failsafe export_limit(H, 1.5) if home(H, _, _).
export_limit(H, 5) if home(H, _, _), not site(H, -999).
"""


def story(poletop):
    homes = Homes(poletop, RULES)
    (client,) = homes.clients
    client.go_on_polling()
    for name in (1, 1 if WITHOUT else 2):
        point = client.declare(name, SITE, {name + 10: kind(WATTS, flowDirection=REVERSE)})
        client.post(point, name + 10, reading(4000))
        time.sleep(POST_S)
    homes.stop_and_see_it_started(client)
    for _ in range(3):
        time.sleep(POST_S)
        client.post(point, name + 10, reading(0))
    needs(lambda: homes.value("site") == 0, "the site's flow", gap=0.3)
    if not until(homes.stop_is_confirmed, 5, 0.5):
        print(homes.run("status").said)
        return "after three posts of 0 kW, which `site` shows, the stop is not confirmed"


main(story)
