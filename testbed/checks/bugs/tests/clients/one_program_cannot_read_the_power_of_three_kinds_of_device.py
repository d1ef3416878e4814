"""A home's inverter, battery and meter all call their reading `power`, and have one id. No program can read more than one of
them, nor can it call the limit anything else. With --without the program reads only the inverter.
"""

from rig.cluster import Cluster
from rig.equipment import Client
from rig.story import WITHOUT, main, needs, until, write

TABLES = """table bus(id; controller) at controller.
table roof(id; bus, rated_kw: number) at bus.
table battery(id; bus) at bus.
table meter(id; bus) at bus.
input power(roof; kw: number) at roof.
"""
PLAIN = """output limit(roof; kw: number) at roof take min.
failsafe limit(R, 0) if roof(R, _, _).
limit(R, 123) if power(R, 1).
"""
NAMED = """input stored(battery; kw: 0..30) at battery as power.
input site(meter; kw: number) at meter as power.
output export(roof; kw: number) at roof take min as limit.
failsafe export(R, 0) if roof(R, _, _).
export(R, Sun + Stored + Site + 2) if roof(R, B, _), power(R, Sun), battery(S, B), stored(S, Stored), meter(M, B), site(M, Site).
"""


def story(poletop):
    c, on_the_bus = Cluster(poletop), ["id,bus", "h1,b1"]
    c.init(bus=["id,controller", "b1,p1"], roof=["id,bus,rated_kw", "h1,b1,200"], battery=on_the_bus, meter=on_the_bus)
    c.start(*c.controllers, "bus/b1")
    readings = {(f"{it}/h1", "power"): {"kw": kw} for it, kw in [("roof", 1), ("battery", 20), ("meter", 100)]}
    client = Client(c, "bus/b1", readings)
    write("program.rules", TABLES + (PLAIN if WITHOUT else NAMED))
    if c.show("deploy program.rules --grid cluster/grid --timeout 60s").returncode:
        yield "the program is refused"
        return
    needs(lambda: client.computed("roof/h1") == 123, "the limit from all three")
    if WITHOUT:
        return
    c.historian()
    shown = [c.rows(name)["h1"][0] for name in ("power", "stored", "site", "limit")]
    if shown != [1, 20, 100, 123]:
        yield f"`watch` shows {shown}"
    if not until(lambda: "Site = 100" in c.run("why h1 --at '5s ago'").said, 20, 0.5):
        yield f"the history says {c.run(['why', 'h1', '--at', '5s ago']).said}"
    if (total := c.ask("report")["total"])["customers"] != 1 or not 0 < total["energy_kwh"] < 60 / 3600:
        yield f"the report has more than the inverter's energy: {total}"
    c.must("stop")
    if client.value("roof/h1") != 0:
        yield "the stop does not reach the output"
    c.must("lift stop")
    readings["battery/h1", "power"] = {"kw": 31}
    if not until(lambda: "stored" in c.run("why h1").said and client.computed("roof/h1") is None, 10, 0.3):
        yield f"with the battery's reading out of its range, `why` says {c.run('why h1').said}"


main(story)
