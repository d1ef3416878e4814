"""An IEEE 2030.5 client has subscribed to its controls and its default control. Its link loses its long packets for 8.5 s, just as a cap is
raised to 4 kW. The server gives those notifications up after 8 s and closes their connections, but its kernel goes on sending them.
The link is back, the stop is given, and the client is told 0. A few seconds later the old notifications arrive, with 4 kW and the old default.
The server takes the stop's to be what the client has, so it does not send them again.

Right: a client gets its setpoints in order (Q6, Q21), and keeps the stop (Q151). The Modbus driver resets a connection that it gives up.
With --without, the link stays well.
"""

from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from time import sleep
from xml.etree import ElementTree

from rig.grids.rooftops import NAMESPACE, PORT, Rooftops
from rig.links import drop, heal
from rig.story import WITHOUT, background, main, needs, now, until, write

RULES = """fact cap(home; kw: number) at home.
export_limit(H, 5) if home(H, _).
export_limit(H, K) if cap(H, K).
"""
RECEIVER = "http://127.0.0.1:9000"
# By resource: the watts of the first control in each notification.
told = {"derc": [], "dderc": []}


class Receiver(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self):
        body = ElementTree.fromstring(self.rfile.read(int(self.headers["Content-Length"])))
        told[self.path[1:]].append(body.findtext(".//{*}value"))
        self.send_response(204)
        self.end_headers()

    def log_message(self, *_):
        pass


def newest():
    return [watts[-1] for watts in told.values() if watts]


def story(poletop):
    background(ThreadingHTTPServer(("127.0.0.1", 9000), Receiver).serve_forever)
    homes = Rooftops(poletop, RULES)
    settings = [f'listen = "127.0.0.1:{PORT}"', 'registration = "out-of-band"', f'notify.{homes.lfdi} = "{RECEIVER}"']
    write("cluster/sep2/sep2.toml", *settings)
    homes.must("put cap home=h0 kw=1")
    sleep(2.5)
    for name in told:
        topic = f"<subscribedResource>/edev/{homes.lfdi}/derp/1/{name}</subscribedResource><encoding>0</encoding>"
        rest = f"<level>+S1</level><limit>10</limit><notificationURI>{RECEIVER}/{name}</notificationURI>"
        homes.request("POST", "sub", f'<Subscription xmlns="{NAMESPACE}">{topic}{rest}</Subscription>')
    needs(lambda: newest() == ["1000", "1000"], "the first notifications")
    sleep(1.5)

    if not WITHOUT:
        drop("tcp dport 9000 ip length > 300")
    began = now()
    homes.must("put cap home=h0 kw=4")
    sleep(began + 8.5 - now())
    heal()
    homes.must("stop --timeout 1s")
    needs(lambda: "0" in told["derc"] and "0" in told["dderc"], "the stop", 10)
    if until(lambda: newest() != ["0", "0"], 8):
        sleep(5)
        return f"under the stop, the client's last notifications are older ones: {told}"


main(story)
