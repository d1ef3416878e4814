"""One area is dark. The others go on without its `optional` readings, as they should. An operator then adds one bus to
the dark area. From the new plan's deadline, every inverter of the healthy areas is in fail-safe, for as long as the
outage lasts.

--without: the bus is added to a healthy area instead, and its gateway is not yet installed.

--program: the grid stays as it is. The program had a total for each feeder, and the one that is deployed has the
grid-wide total.

--fact: the grid stays as it is. A bus of the dark area had been exempt from the total, and that fact is deleted.

--new-area: nothing fails. A deploy adds an area whose boards are not yet installed.
"""

import sys
import time

from rig.grids.network import Network
from rig.story import WITHOUT, main, needs, now

PROGRAM = """table feeder(id; controller) at controller.
table bus(id; feeder, controller) at controller.
input power(bus; kw: number) at bus optional.
output limit(bus; kw: number) at bus.
failsafe limit(B, -1) if bus(B, _, _).
fact exempt(bus) at bus.
"""
GRID_WIDE = """total(sum P) if power(B, P), not exempt(B).
limit(B, 1000 - T) if bus(B, _, _), not exempt(B), total(T).
"""
BY_FEEDER = """total(F, sum P) if power(B, P), bus(B, F, _), not exempt(B).
limit(B, 940 - T) if bus(B, F, _), total(F, T).
"""


def story(poletop):
    is_new_area, is_program, is_fact = (it in sys.argv for it in ("--new-area", "--program", "--fact"))
    areas = "abc" if is_new_area else "abcd"

    def boards(area):
        return {
            f"{area}s": f"{area},{'substation' if area in 'abc' else 'pole'}",
            f"{area}1": f"{area},pole",
            f"{area}2": f"{area},pole",
        }

    cluster = Network(poletop, {name: row for area in areas for name, row in boards(area).items()})
    buses = {f"{area}{n}": area for area in areas for n in range(3)}

    def lay_out():
        cluster.init(
            feeder=["id,controller", *(f"{area},{area}1" for area in sorted(set(buses.values())))],
            bus=["id,feeder,controller", *(f"{bus},{area},{area}1" for bus, area in buses.items())],
        )

    lay_out()
    cluster.start(*cluster.controllers, *(f"bus/{bus}" for bus in buses))
    for bus in buses:
        cluster.equip(f"bus/{bus}", [f"bus/{bus}"], lambda bus=bus: {(f"bus/{bus}", "power"): {"kw": 10}})
    cluster.deploy(PROGRAM + (BY_FEEDER if is_program else GRID_WIDE))
    healthy = [f"bus/{bus}" for bus, area in buses.items() if area != "d"]

    def held():
        return [cluster.record.state(bus, "limit") for bus in healthy]

    needs(lambda: set(held()) == {(910 if is_program else 1000 - 10 * len(buses), "rule")}, "control")
    if is_fact:
        cluster.must("put exempt bus=d0")
        time.sleep(5)
    if not is_new_area:
        cluster.kill(*boards("d"), "bus/d0", "bus/d1", "bus/d2")
        needs(lambda: set(held()) == {(910, "rule")}, "the others go on without area d")
        print("area d is dark, and the 9 other devices have 910, which is the reference's value")
    time.sleep(8)
    if is_program:
        print(cluster.deploy(PROGRAM + GRID_WIDE, "").strip())
    elif is_fact:
        print(cluster.must("delete exempt bus=d0").strip())
    else:
        cluster.add({} if WITHOUT else boards("d"))
        buses |= {"a9": "a"} if WITHOUT else {"d9": "d"}
        lay_out()
        print(cluster.must("deploy --grid cluster/grid --yes --timeout 30s").strip())
    saved, wrong = now(), []
    for after in (2, 6, 10, 15, 20, 30, 45, 60):
        time.sleep(saved + after - now())
        print(f"{after:3} s after the save:", {it: held().count(it) for it in set(held())})
        wrong.append(set(held()) != {(910, "rule")})
    if wrong[-1]:
        why = cluster.run("why a0")
        print(why.stdout + why.stderr)
        print(cluster.run("status").stdout)
    return any(wrong[3:])


main(story)
