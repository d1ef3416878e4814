"""A client puts its DERSettings and DERStatus every few seconds, with the times at which they last changed, which was yesterday.

By the schema, `updatedTime` and `readingTime` are when the information "was last updated". open-dynamic-export repeats its last
status unchanged, times and all, and sends its settings only at its start and when they change (src/sep2/helpers/der.ts), as CSIP asks. The server takes those
times for the age of a measurement. So `rating` and `connected` are missing at every home where nothing has changed lately, whatever
`fresh` the manual advises, and what rests on them fails safe. Nothing says why.

Right: a rating of 5 kW, and a limit of 4 kW.
--without: the times are those of each request.
"""

import time

from common import NS, Homes
from rig.story import WITHOUT, main

RULES = """input  rating(home; kw: number)    at home optional fresh 60 s.
input  connected(home; on: number) at home optional fresh 60 s.
output limit(home; kw: number)     at home take min.
failsafe limit(H, 1.5) if home(H, _, _).
limit(H, 0.8 * Kw) if rating(H, Kw), connected(H, 1).
"""


def story(poletop):
    homes = Homes(poletop, RULES)
    (client,) = homes.clients
    client.go_on_polling()
    yesterday = int(time.time()) - 86_400
    for _ in range(5):
        at = int(time.time()) if WITHOUT else yesterday
        most = "<setGradW>27</setGradW><setMaxW><multiplier>0</multiplier><value>5000</value></setMaxW>"
        client.must("PUT", "der/1/derg", f"<DERSettings {NS}>{most}<updatedTime>{at}</updatedTime></DERSettings>")
        state = f"<genConnectStatus><dateTime>{at}</dateTime><value>07</value></genConnectStatus>"
        client.must("PUT", "der/1/ders", f"<DERStatus {NS}>{state}<readingTime>{at}</readingTime></DERStatus>")
        time.sleep(3)
    print(homes.run("status").said, homes.run("why h1").said, sep="\n")
    missing = [it for it in ("rating", "connected") if homes.value(it) is None]
    if missing:
        return f"after five puts in 15 s h1 has no {' or '.join(missing)}, and its limit is {homes.rows('limit').get('h1')}"


main(story)
