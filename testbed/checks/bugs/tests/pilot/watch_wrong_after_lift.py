"""`watch` shows 0 for a dropped limit after its override is lifted, while the inverter has been written more."""

import time

from rig.grids.coop import RULES, bench
from rig.story import main, needs, write


def story(poletop):
    c, d = bench(poletop)
    c.checked("override wo-50 limit --at-most 0 --on inverter/i1 --reason crew", "ann")
    write(
        "other.rules",
        "\n".join(RULES.splitlines()[:3])
        + """
input voltage(bus; pu: 0.5..1.5) at bus.
output reactive(inverter; kvar: number) at inverter.
failsafe reactive(I, 0) if inverter(I, _, _).
reactive(I, 0) if inverter(I, B, _), voltage(B, _).
""",
    )
    c.run("deploy other.rules --leave limit=unwritten --leave reactive=unwritten --yes").returncode and c.checked(
        "deploy other.rules --leave limit=unwritten --yes"
    )
    needs(lambda: d["i2"].kw == 2, "the fail-safe", 30, 0.3)
    time.sleep(5)
    print("Before the lift, i1 holds", d["i1"].kw, "kW.")
    c.checked("lift wo-50", "ann")
    time.sleep(8)
    row = [line.split() for line in c.checked("watch limit --once").said.splitlines() if line.startswith("i1 ")]
    print("i1 holds", d["i1"].kw, "kW.")
    if row and row[0][1].replace(".", "").isdigit() and float(row[0][1]) != d["i1"].kw:
        return f"watch says {row[0][1]}, and the inverter holds {d['i1'].kw}"


main(story)
