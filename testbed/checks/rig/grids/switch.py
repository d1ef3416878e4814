"""One `hold` switch, whose register 0 follows an operator's order."""

from ..cluster import Cluster
from ..modbus import Device, mapped

RULES = """table bus(id; controller) at controller.
table switch(id; bus) at bus.
fact order(switch; on: number) at switch.
output close(switch; on: number) at switch hold.
close(S, On) if order(S, On).
"""
POINTS = (
    'modbus = { listen = "127.0.0.1:5020" }',
    'indication = [{ name = "w", relation = "close", key = ["w"], column = "on", modbus = 0 }]',
)


def one_switch(poletop: str, ignores: bool = False) -> tuple[Cluster, Device]:
    cluster, switch = Cluster(poletop, poles=[]), Device({0: 0})
    switch.ignores = ignores
    cluster.init(bus=["id,controller", "b,s1"], switch=["id,bus", "w,b"])
    cluster.wire("bus/b", mapped("w", switch.place, "output.close = { address = 0 }", "switch"))
    cluster.start(*cluster.controllers, "bus/b")
    cluster.deploy(RULES)
    return cluster, switch
