"""A switch that cannot be read back is sent a pulse. Its gateway goes down, and an operator orders another, with the next number. That
should be sent once, and a restart with no new number should send nothing. A second register has the same order with no number, and
rests on an `optional` sensor. When that has been silent, its command should be withheld with an alarm, and sent on an operator's word.

--without: the gateway stays up.
"""

from time import sleep

from rig.cluster import Cluster
from rig.modbus import Device, mapped
from rig.story import WITHOUT, main, needs, until

RULES = """table bus(id; controller) at controller.
table switch(id; bus) at bus.
fact order(switch; on: 0..1, n: number) at switch.
input ready(switch; x: 1..1) at switch optional.
output close(switch; on: 0..1, n: number) at switch hold.
output horn(switch; on: 0..1) at switch hold.
close(S, On, N) if order(S, On, N).
horn(S, 1) if order(S, _, _), ready(S, 1).
"""
MAP = """signs_of_life = []
input.ready.x = { address = 2 }
output.close = { address = 0, read_back = false }
output.horn = { address = 1, read_back = false }
"""


def story(poletop: str):
    cluster, switch = Cluster(poletop, poles=[]), Device({2: 1})
    cluster.init(bus=["id,controller", "b,s1"], switch=["id,bus", "w,b"])
    cluster.wire("bus/b", mapped("w", switch.place, MAP, "switch"))
    cluster.start(*cluster.controllers, "bus/b")
    cluster.deploy(RULES)

    def sent() -> list[int]:
        return [sum(address == register for _, address, _ in switch.writes) for register in (0, 1)]

    cluster.must("put order switch=w on=1 n=1")
    needs(lambda: sent() == [1, 1], "the first commands")
    for number in (2, 2):
        sleep(1)
        if not WITHOUT:
            cluster.kill("bus/b")
        cluster.must(f"put order switch=w on=1 n={number}")
        if not WITHOUT:
            cluster.start("bus/b")
        sleep(4)
        if not until(lambda: sent() == [2, 1], 10):
            yield f"after the number {number}, the two registers had had {sent()} commands"
    shown = cluster.run("watch close --once").said
    if ["w", "1", "2", "rule"] not in [line.split() for line in shown.splitlines()]:
        yield f"`watch` did not show the number: {shown}"
    for ready in (0, 1):
        switch.registers[2] = ready
        sleep(2)
    if not until(lambda: "command horn = 1" in cluster.run("status").said, 10, 0.5) or sent() != [2, 1]:
        yield f"after a gap there were {sent()} commands, and {cluster.run('status').said}"
        return
    cluster.must("command send switch/w horn")
    if not until(lambda: sent() == [2, 2], 10):
        yield f"after an operator's word there were {sent()} commands"


main(story)
