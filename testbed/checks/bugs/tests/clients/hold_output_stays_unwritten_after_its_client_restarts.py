"""A switch on the socket has had its command, and the rules now leave it alone. Its client reconnects. From then on it
is shown as unwritten and in fail-safe, with a high alarm that never clears. With --without the client stays
connected.
"""

from time import sleep

from rig.equipment import Client
from rig.grids.street import Street
from rig.story import WITHOUT, Void, main, needs

PROGRAM = """table bus(id; controller) at controller.
table switch(id; bus) at bus.
input voltage(bus; pu: number) at bus.
output close(switch; on: number) at switch hold.
close(S, 1) if switch(S, B), voltage(B, V), V < 0.97.
close(S, 0) if switch(S, B), voltage(B, V), V > 1.03.
"""


def story(poletop):
    c = Street(poletop, bus=["id,controller", "b1,p1"], switch=["id,bus", "c1,b1"])
    client = Client(c, "bus/b1", {("bus/b1", "voltage"): {"pu": 0.96}}, ["switch/c1"])
    c.start(*c.controllers, "bus/b1")
    c.deploy(PROGRAM)
    needs(lambda: client.value("switch/c1", "close") == 1, "the command")
    client.readings = {("bus/b1", "voltage"): {"pu": 1}}
    needs(lambda: c.rows("close") == {"c1": [1, "hold"]}, "the output left alone", gap=0.3)
    c.historian()
    sleep(3)
    if not WITHOUT:
        client.is_on = False
        sleep(0.5)
        client.is_on = True
    sleep(40)
    row, voltage, why = c.rows("close")["c1"], c.rows("voltage"), c.run("why c1").stdout
    active = [it["message"] for it in c.alarms() if not it["cleared_ms"]]
    print(
        f"40 s later: watch close {row}; watch voltage {voltage}; active alarms {active}\n{why}{c.run('status').stdout}"
    )
    if "b1" not in voltage:
        raise Void("the client is not back")
    return (
        [f"its client has been back for 40 s, and the switch is {row[-1]}; alarms: {active}"]
        if row[-1] != "hold" or active
        else []
    )


main(story)
