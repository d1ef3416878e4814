"""The outstation serves DNP3 over TLS, to two masters' addresses. Something at the standby's address, with no certificate, opens 32 connections and sends nothing.
Each holds one of the port's 32 places before any handshake, and no place is ever given to a newcomer. The real master, at another address and with its
certificate, is hung up on, so its stop cannot be given. One new connection a second keeps that up for good.

Right: a caller with no certificate gets nothing and costs the master nothing (threats.md: strangers "who never finish cost a bounded amount and keep nobody
out", and only "a large flood" keeps new connections out). With --without, it opens 8.
"""

import select
import socket
import ssl
import time

from common import certify
from rig.cluster import Cluster
from rig.dnp3 import DIRECT, Dnp3Master, relay
from rig.story import WITHOUT, background, main, until

PROGRAM = """table  bus(id; controller)    at controller.
output limit(bus; kw: number) at bus take min.
failsafe limit(B, 1.5) if bus(B, _).
limit(B, 5) if bus(B, _).
"""
PORT = """[[dnp3]]
listen = "127.0.0.1:20000"
masters = ["127.0.0.1", "127.0.0.2"]
tls = { certificate = "outstation.pem", key = "outstation.key", trust = "master.pem" }"""


def story(poletop):
    cluster = Cluster(poletop, poles=[])
    cluster.init(bus=["id,controller", "b1,s1"])
    cluster.start(*cluster.controllers, "bus/b1")
    cluster.deploy(PROGRAM)
    certify("outstation"), certify("master")
    cluster.scada(PORT, '[[stop]]\nname = "stop"\ndnp3 = 0')
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    tls.load_cert_chain("master.pem", "master.key")
    opened = []

    def connect():
        opened.append(time.time())
        return socket.create_connection(("127.0.0.1", 20000), source_address=("127.0.0.2", 0))

    def stay(links):
        while True:
            for link in select.select(links, [], [])[0]:
                links.remove(link), link.close(), links.append(connect())

    links = [connect() for _ in range(8 if WITHOUT else 32)]
    background(lambda: stay(links))
    time.sleep(1)

    def stop():
        try:
            return Dnp3Master(link=tls.wrap_socket(socket.create_connection(("127.0.0.1", 20000), 3))).call(DIRECT, relay(0, 3))[-1] == 0
        except OSError:
            return False

    if not until(stop, 50, 2):
        print(cluster.log("scada")[-400:])
        yield f"for 50 s the master could not give the stop, for {len(opened)} connections in all that sent not a byte"


main(story)
