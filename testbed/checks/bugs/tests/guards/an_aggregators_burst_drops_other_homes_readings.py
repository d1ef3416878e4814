"""An aggregator of 2,000 homes sends its backlog: 60,000 small reports, which is within its allowance, so that all get 204. Meanwhile 40 homes that have nothing to
do with it each post an over-voltage, and each gets 201. The server keeps only 20,000 reports a second for one gateway, from all clients together, and drops the rest
without a word, after it has answered them. Those homes go on at full power on their older reading, until they next post.

Right: what was answered with 201 counts, and one client's requests cost the others nothing. With --without, the aggregator sends 10,000.
"""

import multiprocessing
import socket
import threading
import time

from common import NAMESPACE, PORT, Client, Utility
from rig.story import WITHOUT, main, needs, until

PROGRAM = """lease 15 min.
table  home(id; controller)           at controller.
input  voltage(home; pu: 0.7..1.3)    at home optional fresh 30 min.
output export_limit(home; kw: number) at home take min stop 0.
failsafe export_limit(H, 1.5) if home(H, _).
export_limit(H, 5) if voltage(H, _).
export_limit(H, 0) if voltage(H, V), V > 1.1.
"""
HOMES, MANAGED, LINKS, REPORTS = 40, 2000, 5, 10_000 if WITHOUT else 60_000


def story(poletop):
    rates = {"poll_s": 60, "post_s": 300}
    managed = {f"m{n}": {"sep2": f"{n + 1:040X}", "aggregator": "{aggregator}", **rates} for n in range(MANAGED)}
    cluster = Utility(poletop, {f"h{n}": rates for n in range(HOMES)} | managed)
    cluster.deploy(PROGRAM)
    cluster.serve_clients()
    homes, aggregator = [Client(cluster, f"h{n}") for n in range(HOMES)], Client(cluster, "aggregator")
    for home in homes:
        home.post(29, 240, start=time.time() - 5)
    needs(lambda: all(home.polled() == 5000 for home in homes), "the limits", gap=1)

    body = f'<DERStatus xmlns="{NAMESPACE}"><readingTime>{int(time.time())}</readingTime></DERStatus>'
    put = "PUT /edev/{:040X}/der/1/ders HTTP/1.1\r\nHost: a\r\nContent-Length: " + f"{len(body)}\r\n\r\n{body}"
    batches = ["".join(put.format(n + 1) for n in range(first, first + 100)).encode() for first in range(0, MANAGED, 100)]
    taken = multiprocessing.Array("i", LINKS)

    def send(at):
        link = aggregator.tls.wrap_socket(socket.create_connection(("127.0.0.1", PORT)))
        for nth in range(REPORTS // LINKS // 100):
            link.sendall(batches[nth % len(batches)])
            said = b""
            while said.count(b"\r\n\r\n") < 100:
                said += link.recv(1 << 16)
            taken[at] += said.count(b" 204 ")

    threads = [multiprocessing.get_context("fork").Process(target=send, args=[at]) for at in range(LINKS)]
    # Each home posts once, at its own moment.
    threads += [threading.Timer(n * 0.05, home.post, [29, 270]) for n, home in enumerate(homes)]
    began = time.time()
    [it.start() for it in threads]
    [it.join() for it in threads[:LINKS]]
    print(f"{sum(taken)} reports got 204 in {time.time() - began:.2f} s")
    [it.join() for it in threads]
    until(lambda: all(home.polled() == 0 for home in homes), 15, 1)
    left = [f"h{n}" for n, home in enumerate(homes) if home.polled() != 0]
    print(cluster.log("server")[-500:], {it: cluster.rows("voltage").get(it) for it in left[:3]})
    if left:
        yield f"{len(left)} of {HOMES} homes got 201 for 1.125 per unit, and 15 s later still have {homes[int(left[0][1:])].watts()} W"


main(story)
