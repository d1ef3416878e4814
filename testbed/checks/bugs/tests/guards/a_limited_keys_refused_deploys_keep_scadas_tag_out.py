"""A key that is limited to the program `market` deploys a text that takes too long to compile. It is refused after 25 s, and its script tries again. The keepers have one
compiler, which facts need too, so each of everyone else's facts waits for the rest of such a compile. SCADA's command to tag an inverter has 10 s, and fails
again and again, and a crew's `put tag` takes over 20 s. Nothing of that key's is ever saved.

Right: "Each node limits the traffic, work and memory that any one key can cost it", and "no program can loosen another's claim or delay its tightening".
With --without, the text is refused at once.
"""

import time

from common import Console, with_a_limited_key
from rig.dnp3 import DIRECT, Dnp3Master, relay
from rig.story import WITHOUT, Void, background, main

MARKET = f"""program market.
table  bus(id; controller)    at controller.
output limit(bus; kw: number) at bus take min.
failsafe limit(B, 5) if bus(B, _).
n(0) if bus(_, _).
n(Y) if n(X), X < {"oops" if WITHOUT else 420}, Y = X + 1.
""" + "".join(f"t{k}(max A) if n(A), n(B), n(C), mod(A + B + C, 97) = {k}.\nlimit(B, 5) if bus(B, _), t{k}(T), T > 0.\n" for k in range(60))


def story(poletop):
    cluster = with_a_limited_key(poletop, "administer,program:market", buses=2)
    cluster.scada('[[dnp3]]\nlisten = "127.0.0.1:20000"', '[[toggle]]\nname = "tag b1"\nfact = "tag"\nrow = { bus = "b1" }\ndnp3 = 0')
    console, master, statuses = Console(cluster, "vpp"), Dnp3Master(), []

    def deploy():
        while True:
            print(str(console.change(do="deploy", program={"name": "market.rules", "text": MARKET}, grid=None))[:150])
            time.sleep(0.2)

    background(deploy)
    time.sleep(2)
    for _ in range(2):
        try:
            statuses.append(master.call(DIRECT, relay(0, 3))[-1])
        except Void:
            statuses.append("no reply")
    time.sleep(4)
    began = time.time()
    cluster.show("put tag bus=b2 --no-wait", "operate")
    took = time.time() - began
    print(cluster.log("scada"))
    if 0 not in statuses:
        yield f"SCADA's two commands to tag an inverter got {statuses}, and a crew's `put tag` took {took:.0f} s"


main(story)
