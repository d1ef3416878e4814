"""A client that "has missed two polls is unreachable", which raises an alarm and puts its setpoint in doubt. This one subscribes to its controls, and then dies
with its receiver. The server "polls for it", and counts each look that finds nothing new as the client's own poll. So under a lease of an hour the dead home is
shown as well until its control is next renewed, which is most of that hour, or for ever if it is in fail-safe. `status` has no trouble, and `watch` no doubt.

Right: it is unreachable 2.5 polls after it was last heard, as one that had not subscribed is.
With --without, it does not subscribe.
"""

import http.server
import time

from common import NAMESPACE, Client, Utility
from rig.story import WITHOUT, background, main, needs, until

PROGRAM = """lease 1 h.
table  home(id; controller)           at controller.
output export_limit(home; kw: number) at home take min stop 0.
failsafe export_limit(H, 1.5) if home(H, _).
export_limit(H, 5) if home(H, _).
"""
heard = []


class Receiver(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        heard.append(self.rfile.read(int(self.headers["Content-Length"])))
        self.send_response(201)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, *_):
        pass


def story(poletop):
    cluster = Utility(poletop, {"h1": {"poll_s": 4}})
    cluster.settle('registration = "out-of-band"', f'notify.{cluster.lfdis["h1"]} = "http://127.0.0.1:8080"')
    cluster.deploy(PROGRAM)
    cluster.serve_clients()
    client, receiver = Client(cluster, "h1"), http.server.HTTPServer(("127.0.0.1", 8080), Receiver)
    background(receiver.serve_forever)
    needs(lambda: client.polled() == 5000, "the limit", gap=1)
    if not WITHOUT:
        wish = f"<subscribedResource>/edev/{client.lfdi}/derp/1/derc</subscribedResource><encoding>0</encoding><level>+S1</level><limit>9</limit>"
        wish += "<notificationURI>http://127.0.0.1:8080/n</notificationURI>"
        client.request("POST", "sub", f'<Subscription xmlns="{NAMESPACE}">{wish}</Subscription>')
        needs(lambda: heard, "a notification", 10)
        time.sleep(3)
    receiver.shutdown()
    receiver.server_close()
    if not until(lambda: "missed two polls" in cluster.run("why h1").said, 60, 1):
        cluster.show("status")
        yield f"15 polls after it died, the home is shown as well: {cluster.rows('export_limit')}"


main(story)
