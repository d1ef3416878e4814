"""A switch on the driver socket has numbered commands, and its client operates it for each write that is `new`, as docs/driver-socket.md says
("Hold such a value, but do not count it as an actuation"). The client is away for 2 s, and an operator orders a repeat meanwhile, by a higher number.

Right: "The device is now sent the value whenever that changes or the number rises, and gaps do not matter" (docs/language.md). No client has had this
command, so it cannot "be in force already". It should come as `new`, or else be withheld with an alarm, as on Modbus.
Wrong: whatever stands when a client connects is marked `new: false`. The switch is not operated, and `put` and `status` report nothing amiss. The same
happens to an order that is saved while the gateway restarts. A client can only save itself by ignoring `new`, and keeping numbers of its own.

--without: the client stays connected.
"""

import time

from rig.cluster import Cluster
from rig.equipment import Client
from rig.story import WITHOUT, main, needs

PROGRAM = """table bus(id; controller) at controller.
table switch(id; bus) at bus.
fact order(switch; on: 0..1, n: number) at switch.
output close(switch; on: 0..1, n: number) at switch hold.
close(S, On, N) if order(S, On, N).
"""


def story(poletop):
    cluster = Cluster(poletop, poles=["p1"])
    cluster.init(bus=["id,controller", "b,p1"], switch=["id,bus", "w,b"])
    cluster.start(*cluster.controllers, "bus/b")
    client = Client(cluster, "bus/b", {}, ["switch/w"])
    cluster.deploy(PROGRAM)

    def news_of(number):
        return [it["new"] for it in client.of("switch/w", "close") if it.get("number") == number]

    for number in 1, 2:
        cluster.must(f"put order switch=w on=1 n={number}")
        needs(lambda number=number: news_of(number), f"command {number}")
        time.sleep(2)
    needs(lambda: news_of(2) == [True], "a repeat to be new")
    client.is_on = WITHOUT
    time.sleep(1)
    cluster.show("put order switch=w on=1 n=3")
    time.sleep(1)
    client.is_on = True
    needs(lambda: news_of(3), "command 3")
    time.sleep(5)
    cluster.show("status")
    return not any(news_of(3)) and "command 3, which no client had ever been sent, came only with `new: false`"


main(story)
