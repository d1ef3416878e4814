"""A battery's fail-safe comes from a fact, and is 0. A stop holds it there, and is confirmed. A deploy that raised that fail-safe would now be
refused, but a `put` of the fact is saved with no word of the stop, and the battery discharges while the stop is in force.

--without: the output is declared `stop 0`.
"""

from rig.cluster import Cluster
from rig.equipment import Equipment
from rig.story import WITHOUT, main, needs, until

PROGRAM = f"""table bus(id; controller) at controller.
table battery(id; bus) at bus.
fact fallback(battery; kw: number) at battery.
output discharge(battery; kw: number) at battery take min{" stop 0" * WITHOUT}.
failsafe discharge(S, Kw) if fallback(S, Kw).
failsafe discharge(S, 0) if battery(S, _), not fallback(S, _).
discharge(S, 5) if battery(S, _).
"""


def story(poletop):
    cluster = Cluster(poletop, poles=["p1"])
    cluster.init(bus=["id,controller", "b,p1"], battery=["id,bus", "bat,b"])
    cluster.start(*cluster.controllers, "bus/b")
    site = Equipment(cluster, "bus/b", ["battery/bat"], dict)
    cluster.deploy(PROGRAM)
    needs(lambda: site.held("battery/bat", "discharge") == 5, "control")
    cluster.must("stop --reason fire")
    needs(lambda: site.held("battery/bat", "discharge") == 0, "the stop")
    if cluster.show("put fallback battery=bat kw=3").returncode == 3:
        return "the `put` was never answered"
    if until(lambda: site.held("battery/bat", "discharge") != 0, 8):
        return f"under the stop, the battery discharges {site.held('battery/bat', 'discharge')} kW"
    return None


main(story)
