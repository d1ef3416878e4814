"""`main` does not read `power`, and the historian records each customer's energy all the same. `market`, deployed by a limited key, reads
the power of the small inverters that it enrols, and declares it as `0..5`. It has enrolled none. From then on no energy is recorded for any
customer who makes more than 5 kW, and no alarm says so.

Right: a limited key does harm only by tightening. The energy in `report` goes on rising.
--without: `market` declares no range.
"""

from common import Grid, program
from rig.story import WITHOUT, main, needs, until

MAIN = """failsafe limit(I, 2) if inverter(I, _, _).
limit(I, R) if inverter(I, _, R).
"""
MARKET = f"""fact enrolled(inverter) at inverter.
input power(inverter; kw: {"number" if WITHOUT else "0..5"}) at inverter optional.
failsafe limit(I, 5) if enrolled(I).
limit(I, 3) if enrolled(I), power(I, Kw), Kw > 4.
"""


def story(poletop):
    cluster = Grid(poletop, "--operator vpp=administer,program:market,fact:enrolled")
    cluster.quick[0]["inverter/i0", "power"] = {"kw": 8, "limit_kw": 10, "available_kw": 8}
    cluster.deployed("main", program("", MAIN))
    cluster.historian()

    needs(lambda: any(it["energy_kwh"] for it in cluster.recorded("i0")), "a record of energy", 90, 1)
    cluster.deployed("market", program("program market abstains.", MARKET), role="vpp")
    if until(lambda: any(it["energy_kwh"] is None for it in cluster.recorded("i0")), 15, 1):
        before = cluster.ask("report")["total"]["energy_kwh"]
        if not until(lambda: cluster.ask("report")["total"]["energy_kwh"] > before, 8, 1):
            yield f"i0 makes 8 kW, and its record has no energy: {cluster.recorded('i0')}. {cluster.run('alarms').said}"


main(story)
