"""An IEEE 2030.5 client has subscribed to its controls, so it does not poll them. Its receiver is out of reach for 17 s, just as a fact
changes its limit. The server tries again after 1, 2, 4, 8, 16, 32 and 60 s, and nothing hurries that. The link is then well, the client
is reading its list of subscriptions, and the stop is given. It hears of that 13 s later, where a client that only polls would in 3 s.
After an outage of just over a minute, the wait is nearly a minute.

Right: a subscribed client is notified of changes at once (Q150), and a long lease slows no stop (Q35). New content is tried at once.
With --without, there is no outage.
"""

from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from time import sleep
from xml.etree import ElementTree

from rig.cluster import Cluster
from rig.grids.rooftops import NAMESPACE, PORT, Rooftops
from rig.story import WITHOUT, background, main, needs, now, until, write

RULES = """fact cap(home; kw: number) at home.
export_limit(H, 5) if home(H, _).
export_limit(H, K) if cap(H, K).
"""
RECEIVER = "http://127.0.0.1:9000"
POLL_S = 3


class Homes(Rooftops):
    def init(self, flags="", **tables):
        header, *rows = tables["home"]
        return Cluster.init(self, flags, home=[f"{header},poll_s", *(f"{it},{POLL_S}" for it in rows)])


class Receiver(BaseHTTPRequestHandler):
    watts, is_reachable = None, True

    def do_POST(self):
        if Receiver.is_reachable:
            body = ElementTree.fromstring(self.rfile.read(int(self.headers["Content-Length"])))
            Receiver.watts = body.findtext(".//{*}DERControl//{*}value")
            self.send_response(204)
            self.end_headers()

    def log_message(self, *_):
        pass


def story(poletop):
    background(ThreadingHTTPServer(("127.0.0.1", 9000), Receiver).serve_forever)
    homes = Homes(poletop, RULES)
    settings = [f'listen = "127.0.0.1:{PORT}"', 'registration = "out-of-band"', f'notify.{homes.lfdi} = "{RECEIVER}"']
    write("cluster/sep2/sep2.toml", *settings)
    sleep(2.5)
    topic = f"<subscribedResource>/edev/{homes.lfdi}/derp/1/derc</subscribedResource><encoding>0</encoding>"
    rest = f"<level>+S1</level><limit>10</limit><notificationURI>{RECEIVER}/</notificationURI>"
    homes.request("POST", "sub", f'<Subscription xmlns="{NAMESPACE}">{topic}{rest}</Subscription>')
    needs(lambda: Receiver.watts == "5000", "the first notification")
    sleep(1.5)

    Receiver.is_reachable = WITHOUT
    homes.must("put cap home=h0 kw=4")
    sleep(17)
    Receiver.is_reachable = True
    homes.request("GET", "sub")
    began = now()
    homes.must("stop --timeout 1s")
    until(lambda: Receiver.watts == "0", 70)
    if now() - began > POLL_S + 2:
        return f"the stop reached the client after {now() - began:.0f} s"


main(story)
