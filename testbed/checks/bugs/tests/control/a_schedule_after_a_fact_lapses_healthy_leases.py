"""A pole and its gateway are dead, and the rules do without its `optional` reading. A fact is saved, and then a schedule that raises the limits.
The new plan waits for the dead, and the old plan may raise nothing. So the healthy buses' leases are not renewed, and they fail safe.

--without: the schedule is saved 4 s after the fact.
"""

from time import sleep

from rig.grids.capped import span
from rig.grids.network import Network
from rig.story import WITHOUT, longest_failsafe, main, needs, now, size, write

PROGRAM = """table bus(id; controller) at controller.
fact ceiling(bus; pu: number) at bus.
schedule envelope(bus; kw: 0..100) at bus optional.
input voltage(bus; pu: number) at bus optional.
output limit(bus; kw: number) at bus take min.
failsafe limit(B, 0) if bus(B, _).
lowest(min Pu) if ceiling(_, Pu).
high(1) if voltage(_, V), lowest(Pu), V > Pu.
limit(B, 5) if bus(B, _), high(1).
limit(B, 100) if bus(B, _).
limit(B, Kw) if envelope(B, Kw).
"""


def story(poletop):
    nodes = {f"{kind[0]}{area}": f"{area},{kind}" for area in "abc" for kind in ("substation", "pole")}
    cluster, buses = Network(poletop, nodes, "standard"), [f"bus/{it}" for it in nodes]
    cluster.init(bus=["id,controller", *(f"{it},{it}" for it in nodes)], ceiling=["bus,pu", "pa,1.1"])
    cluster.start(*nodes, *buses)
    for bus in buses:
        cluster.equip(bus, [bus], lambda bus=bus: {(bus, "voltage"): {"pu": 1.0}})
    cluster.deploy(PROGRAM)

    def allow(kw):
        write("rows.csv", "bus,from,until,kw", *(f"{it},{span(-1, 1)},{kw}" for it in nodes))
        cluster.must("schedule envelope --from rows.csv --no-wait")

    allow(10)
    needs(lambda: all(cluster.record.computed(it) == 10 for it in buses), "control")
    cluster.kill("pc", "bus/pc")
    sleep(6)
    for turn in range(4):
        since = now()
        cluster.must(f"put ceiling bus=pa pu=1.1{turn + 1}")
        sleep(4 * WITHOUT)
        allow(20 + turn)
        sleep(6)
        late = [it for it in cluster.record.writes if it["at"] > since]
        if failed := {it["device"]: round(it["at"] - since, 1) for it in late if it["source"] != "rule"}:
            size(longest_failsafe(late))
            yield f"turn {turn}: these failed safe, so long after the fact: {failed}"


main(story)
