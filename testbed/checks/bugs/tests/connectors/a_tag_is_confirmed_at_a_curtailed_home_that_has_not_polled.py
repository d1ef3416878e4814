"""A home polls by IEEE 2030.5. An over-voltage has cut it to 0, and its default control is the fail-safe of 1.5 kW. Its internet then
goes down, and a crew tags it with `put --wait`. That says "In force at 1 of 1 device" and exits with 0, though the home has neither
polled nor posted since. When its control runs out, it goes to the 1.5 kW of the default that it has.

Right: it exits with 4, as `stop` does in the same case.
--without: the home goes on polling and posting.
"""

import time

from common import Client, Utility
from rig.story import WITHOUT, background, main, needs

PROGRAM = """lease 140 s.
table  home(id; controller)      at controller.
fact   tag(home)                 at home.
input  voltage(home; pu: number) at home optional fresh 10 min.
output limit(home; kw: number)   at home take min.
failsafe limit(H, 1.5) if home(H, _).
limit(H, 5) if home(H, _).
limit(H, 0) if voltage(H, V), V > 1.05.
limit(H, 0) if tag(H).
"""
VOLTS, WATTS = 29, 38


def story(poletop):
    cluster = Utility(poletop, {"h1": {"poll_s": 60}})
    cluster.deploy(PROGRAM)
    cluster.serve_clients()
    client = Client(cluster, "h1")
    needs(lambda: client.polled("limit") == 5000, "the limit", gap=1)
    client.post(VOLTS, 260, time.time() - 1)
    needs(lambda: client.polled("limit") == 0, "the cut", gap=1)

    def stay_online(seconds):
        for _ in range(seconds):
            client.poll()
            client.respond()
            client.post(WATTS, 0, time.time() - 1)
            time.sleep(1)

    stay_online(5)
    if WITHOUT:
        background(stay_online, 100)
    done = cluster.show("put tag home=h1 --wait 8s")
    time.sleep(3)
    if done.returncode == 0 and (watts := client.watts("limit", time.time() + 200)) != 0:
        yield f"`put --wait` exited with 0, and the tagged home will have {watts} W when its control ends: {client.show()}"


main(story)
