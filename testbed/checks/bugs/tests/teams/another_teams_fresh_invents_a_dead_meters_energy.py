"""`main` reads each inverter's `power` five times a second. `market`, deployed by a limited key, enrols an inverter, and reads its `power` with
`fresh 1 h`. That inverter then goes dead. The history and `report` go on crediting its customer with its last 8 kW, as measured, for that hour.

Right: a limited key does harm only by tightening. The record has no energy from then on, as with no `market`.
--without: `market` declares no `fresh`.
"""

from common import Grid, program
from rig.story import WITHOUT, main, needs, until

MAIN = """input power(inverter; kw: number) at inverter optional.
failsafe limit(I, 2) if inverter(I, _, _).
limit(I, R) if inverter(I, _, R).
limit(I, 5) if power(I, Kw), Kw > 9.
"""
MARKET = f"""fact enrolled(inverter) at inverter.
input power(inverter; kw: number) at inverter optional{"" if WITHOUT else " fresh 1 h"}.
failsafe limit(I, 5) if enrolled(I).
limit(I, 3) if enrolled(I), power(I, Kw), Kw > 4.
"""
METER = ("inverter/i0", "power")


def story(poletop):
    cluster = Grid(poletop, "--operator vpp=administer,program:market,fact:enrolled")
    cluster.quick[0][METER] = {"kw": 8, "limit_kw": 10, "available_kw": 8}
    cluster.deployed("main", program("", MAIN))
    cluster.deployed("market", program("program market abstains.", MARKET), role="vpp")
    cluster.must("put enrolled inverter=i0", "vpp")
    cluster.await_limits(3, 10, 10)
    cluster.historian()

    def is_unmetered():
        return any(not it["metered_s"] for it in cluster.recorded("i0"))

    needs(lambda: any(it["energy_kwh"] for it in cluster.recorded("i0")), "a record of energy", 90, 1)
    del cluster.quick[0][METER]
    if not until(is_unmetered, 25, 1):
        cluster.show("report --by customer")
        yield f"i0 has been dead for 25 s, and its record has {cluster.recorded('i0')}"


main(story)
