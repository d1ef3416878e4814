"""docs/safety.md: "Before you rely on a tag, use `poletop put --wait`", which exits with 4 unless every affected device follows the change.
A home polls by IEEE 2030.5 under a lease of 15 minutes, and has a control of 5 kW. Its internet then goes down. A crew tags it with `put --wait`.
The command says that the tag is in force and exits with 0, though the home has not polled since, and exports 5 kW for the rest of that control.
(A home that is online does the same until its next poll, which is a minute by default.)

Right: the command waits for the home's poll or response, or names the home and exits with 4.
With --without, the home polls all the time.
"""

import time

from common import Client, Utility
from rig.story import WITHOUT, background, main, needs

PROGRAM = """lease 15 min.
table  home(id; controller)           at controller.
fact   tag(home)                      at home.
output export_limit(home; kw: number) at home take min stop 0.
failsafe export_limit(H, 1.5) if home(H, _).
export_limit(H, 5) if home(H, _).
export_limit(H, 0) if tag(H).
"""


def story(poletop):
    cluster = Utility(poletop, {"h1": {"poll_s": 60}})
    cluster.deploy(PROGRAM)
    cluster.serve_clients()
    client = Client(cluster, "h1")
    needs(lambda: client.polled() == 5000, "the limit", gap=1)
    client.respond()

    def keep_polling():
        while WITHOUT:
            client.poll()
            client.respond()
            time.sleep(0.2)

    background(keep_polling)
    time.sleep(3)
    done = cluster.show("put tag home=h1 --wait 20s")
    time.sleep(2)
    if done.returncode == 0 and client.watts() != 0:
        left = client.running()["end"] - time.time()
        yield f"`put --wait` exited with 0, and the tagged home has not polled: it has {client.watts()} W for {left:.0f} s more"


main(story)
