"""Six real py20305 clients have subscribed, under a lease of 15 minutes. The server is restarted, and the stop is given while it is down.
Each client finds its subscriptions gone and makes all five again. The server notifies each at once, even of lists that have not changed.
Those of the devices and the assignments make this client clear and rediscover its devices, just as it is handling the stop's control. It then notes that control as
running and applies it to nothing. Nothing sends it again until its renewal, so the home keeps 5 kW for most of a lease, where a client that only polls stops within a poll.
The race is the client's, and depends on the order in which it subscribes, so about a third of them lose it. The server's notifications of no change set it off.

Right: every home is at 0 within three polls of the restart.
With --without, the clients only poll.
"""

import time

from common import Py20305, Utility
from rig.story import WITHOUT, main, needs, until

PROGRAM = """lease 15 min.
table  home(id; controller)           at controller.
output export_limit(home; kw: number) at home take min stop 0.
failsafe export_limit(H, 1.5) if home(H, _).
export_limit(H, 5) if home(H, _).
"""
PORTS = {f"h{n}": 9000 + n for n in range(6)}


def story(poletop):
    cluster = Utility(poletop, {home: {} for home in PORTS})
    cluster.settle('registration = "out-of-band"', *(f'notify.{cluster.lfdis[it]} = "https://127.0.0.1:{port}"' for it, port in PORTS.items()))
    cluster.deploy(PROGRAM)
    cluster.serve_clients()
    listening = {"enabled": not WITHOUT, "notification_host": "127.0.0.1", "notification_external_host": "127.0.0.1"}
    clients = {it: Py20305(cluster, it, subscription=listening | {"notification_port": port}) for it, port in PORTS.items()}

    def lacking(watts):
        return {home: it.watts() for home, it in clients.items() if it.watts() != watts}

    # One may lose the same race when it first subscribes.
    until(lambda: not lacking(5000), 25, 0.5)
    print("left out, since they never took their first control:", [home for home in lacking(5000) if clients.pop(home)])
    needs(lambda: len(clients) >= 4, "the limits", 0)
    for change, watts in ("stop --timeout 1s", 0), ("lift stop", 5000), ("stop --timeout 1s", 0):
        time.sleep(2)
        cluster.stop("server")
        cluster.run(change)
        cluster.serve_clients()
        if not until(lambda watts=watts: not lacking(watts), 30, 0.5):
            print(cluster.run("overrides stop").said)
            return f"30 s after the restart, `{change.split()[0]}` has not reached these homes, which have these watts: {lacking(watts)}"


main(story)
