"""Homes behind an IEEE 2030.5 server. The first has a client."""

import http.client
import ssl
import time
from xml.etree import ElementTree

from ..cluster import Cluster
from ..sep2 import certify
from ..story import Void, needs, write

NAMESPACE = "urn:ieee:std:2030.5:ns"
PORT = 8443
TABLES = """lease 5 min.
table  home(id; controller)           at controller.
output export_limit(home; kw: number) at home take min stop 0.
failsafe export_limit(H, 1.5) if home(H, _).
"""


class Rooftops(Cluster):
    def __init__(self, poletop: str, rules: str, homes: int = 1) -> None:
        super().__init__(poletop, poles=[])
        self.lfdi = certify("client")
        lfdis = [self.lfdi, *(f"{n:040X}" for n in range(1, homes))]
        rows = (f"h{n},{self.keepers[0]},roofs,{lfdi}" for n, lfdi in enumerate(lfdis))
        self.init(home=["id,controller,gateway,sep2", *rows])
        certify("cluster/sep2/server")
        write("cluster/sep2/sep2.toml", f'listen = "127.0.0.1:{PORT}"', 'registration = "out-of-band"')
        self.start(*self.controllers)
        self.deploy(TABLES + rules)
        self.spawn("server", "sep2 cluster/sep2/sep2.toml")
        needs(lambda: "Serving" in self.log("server"), "the server")
        self.tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self.tls.check_hostname, self.tls.verify_mode = False, ssl.CERT_NONE
        self.tls.set_ciphers("ECDHE-ECDSA-AES128-CCM8:@SECLEVEL=0")
        self.tls.load_cert_chain("client.pem", "client.key")

    def request(self, method: str, path: str, body: str | None = None) -> bytes:
        """The path is below the client's own device."""
        link = http.client.HTTPSConnection("127.0.0.1", PORT, context=self.tls, timeout=20)
        try:
            link.request(method, f"/edev/{self.lfdi}/{path}", body, {"Content-Type": "application/sep+xml"})
            answer = link.getresponse()
            if answer.status >= 300:
                raise Void(f"{method} {path} gave {answer.status}")
            return answer.read()
        finally:
            link.close()

    def controls(self) -> list[tuple[str | None, str | None]]:
        """Polls, and gives the status and the watts of each, as they are listed."""
        listed = ElementTree.fromstring(self.request("GET", "derp/1/derc?l=255"))
        return [(it.findtext(".//{*}currentStatus"), it.findtext(".//{*}value")) for it in listed]

    def report_a_charge(self) -> None:
        unix_s = int(time.time())
        charge = f"<stateOfChargeStatus><dateTime>{unix_s}</dateTime><value>5500</value></stateOfChargeStatus>"
        status = f'<DERStatus xmlns="{NAMESPACE}"><readingTime>{unix_s}</readingTime>{charge}</DERStatus>'
        self.request("PUT", "der/1/ders", status)
