"""Four ordinary mistakes of enrolment are refused, and nobody is told why, or that they were.

- Two homes have the same make of client, which works out its meters' mRIDs from their descriptions, as open-dynamic-export does. The
  second gets 409 and so never gives a reading. (envoy refuses that too, with a message: https://github.com/bsgip/envoy/pull/340.)
- The grid has a connection point's ten characters, and the client sends its check digit too (https://github.com/bsgip/envoy/pull/417).
- A point's description has over 32 characters (https://github.com/bsgip/envoy/pull/406).
- An inverter was replaced, and the grid has the old certificate's LFDI.

The client gets a bare status or a failed handshake. The server has each reason, but logs it only at the level `debug`, which its page
of the manual does not mention, and the 409 is only "Conflict" even there. `status` says nothing of them.

Right: the log at its usual level, `status` or the answer names each client and cause.
--without: the server runs with POLETOP_LOG=debug, which names each client.
"""

import os
import time

from common import INVERTER, LIMITED, NS, WATTS, Client, Homes, kind
from rig.story import WITHOUT, Void, main


def story(poletop):
    if WITHOUT:
        os.environ["POLETOP_LOG"] = "warn,poletop=info,poletop_sep2=debug"
    homes = Homes(poletop, LIMITED, 4, nmi="4100000001")
    first, second, third, fourth = homes.clients
    for client in homes.clients:
        client.go_on_polling()
    first.declare(1, INVERTER, {10: kind(WATTS)})
    time.sleep(3)
    logged, claim = len(homes.log("server")), "<csipaus:connectionPointId>41000000017</csipaus:connectionPointId>"
    answers = {
        second: second.ask("POST", "/mup", second.point(2, INVERTER, {10: kind(WATTS)})),
        third: third.ask("PUT", "cp", f"<csipaus:ConnectionPoint {NS}>{claim}</csipaus:ConnectionPoint>"),
        fourth: fourth.ask("POST", "/mup", fourth.point(4, INVERTER, {40: kind(WATTS)}, "Measurements at the inverter's terminals")),
    }
    stranger = Client("replacement")
    try:
        stranger.ask("GET", "/dcap")
        raise Void("an unknown certificate was served")
    except OSError as error:
        answers[stranger] = ("no handshake", None, repr(error).encode())
    time.sleep(4)
    told = homes.log("server")[logged:] + homes.run("status").said
    print(told, *(f"{client.name}: {answer}" for client, answer in answers.items()), sep="\n")
    refused = {client: it[0] for client, it in answers.items() if it[0] not in (201, 204)}
    untold = [f"{it.name} ({status})" for it, status in refused.items() if it.lfdi not in told.upper() and it.name not in told]
    if untold:
        return f"neither the log nor `status` names {', '.join(untold)}"


main(story)
