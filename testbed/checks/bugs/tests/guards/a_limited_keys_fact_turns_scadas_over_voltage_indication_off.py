"""The program `volt` has the view `high`, and SCADA has an indication of it by that name, which `scada --check` accepts. It is on: the bus is at 1.08 per unit. Another team,
whose key is limited to the program `market`, deploys a text that happens to declare a fact `high`. That is saved with no warning. The name now means the
empty fact, so the master is sent a valid event that the over-voltage has ended, and `scada --check` still passes. (Had `market` a view of that name, the
point would be invalid.)

Right: the point stays on, or turns invalid. A limited key changes only its own programs, and a value in doubt is invalid. With --without, the fact has another name.
"""

from rig.cluster import Cluster
from rig.dnp3 import Dnp3Master
from rig.equipment import Equipment
from rig.story import WITHOUT, main, needs, write

SHARED = """table  bus(id; controller)      at controller.
output limit(bus; kw: number)   at bus take min.
failsafe limit(B, 1.5) if bus(B, _).
"""
VOLT = f"""program volt.
{SHARED}input voltage(bus; pu: number) at bus optional.
high(B) if voltage(B, V), V > 1.05.
limit(B, 5) if bus(B, _).
limit(B, 0) if high(B).
"""
MARKET = f"""program market.
{SHARED}fact NAME(bus) at bus.
limit(B, 5) if bus(B, _).
limit(B, 3) if NAME(B).
""".replace("NAME", "dear" if WITHOUT else "high")


def story(poletop):
    cluster = Cluster(poletop, poles=[])
    cluster.init("--operator vpp=administer,program:market", bus=["id,controller", "b1,s1"])
    cluster.start(*cluster.controllers, "bus/b1")
    Equipment(cluster, "bus/b1", ["bus/b1"], lambda: {("bus/b1", "voltage"): {"pu": 1.08}})
    cluster.deploy(VOLT)
    cluster.scada('poll_s = 1\n[[dnp3]]\nlisten = "127.0.0.1:20000"', '[[indication]]\nname = "b1 over-voltage"\nrelation = "high"\nkey = ["b1"]\ndnp3 = 0')
    master, events = Dnp3Master(), []
    needs(lambda: events.extend(master.binary_events()) or events[-1:] == [(0, 1)], "the indication", gap=0.5)
    write("market.rules", MARKET)
    cluster.show("deploy market.rules --yes", "vpp")
    master.listen(6)
    events += master.binary_events()
    print(events, cluster.rows("voltage"), cluster.rows("volt.high"))
    cluster.show("scada scada.toml --check", "operate")
    if events[-1] == (0, 0):
        yield "the bus is still at 1.08 per unit, and the master has a valid event that its over-voltage has ended"


main(story)
