"""One gateway is given the most inverters that `check` allows, which must be controlled. One more must be refused, and control
must go on. So it must when all but one are removed, which once ended the gateway.
"""

from bisect import bisect_left

from rig.equipment import Client
from rig.grids.farm import Farm
from rig.limits import tried
from rig.story import main, until, write

RULES = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
input power(inverter; kw: number) at inverter optional.
output limit(inverter; kw: number) at inverter.
failsafe limit(I, 0) if inverter(I, _).
limit(I, Kw) if power(I, Kw).
"""
REFUSAL = "too many devices"


def write_inverters(count):
    write("cluster/grid/inverter.csv", "id,bus", *(f"inverter{n},b" for n in range(count)))


def story(poletop):
    c, power = Farm(poletop), {"kw": 0}
    c.init(bus=["id,controller", "b,p1"], inverter=["id,bus", "inverter0,b"])
    c.start(*c.controllers, "bus/b")
    Client(c, "bus/b", {("inverter/inverter0", "power"): power})
    write("tried.rules", RULES)

    def is_refused(count):
        write_inverters(count)
        return REFUSAL in c.run("check tried.rules --grid cluster/grid").said

    over = bisect_left(range(70_000), True, key=is_refused)
    for count, refusal in [(over - 1, ""), (over, REFUSAL), (1, "")]:
        write_inverters(count)
        yield from tried(c, f"{count} inverters", "deploy tried.rules --grid cluster/grid --yes --insist --timeout 120s", refusal)
        if not until(lambda: not c.ask("status")["held"], 60, 1):
            yield f"{count} inverters: the others are still held, and these have died: {c.dead()}"
        power["kw"] = count
        if not until(lambda: c.record.computed("inverter/inverter0") == power["kw"], 60):
            yield f"{count} inverters: there is no control"


main(story)
