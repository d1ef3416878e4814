"""Without `take min`, as in the tutorial, a tagged inverter is raised to its fail-safe when hosts are lost, and nothing
warns.
"""

import time

from rig.grids.coop import RULES, bench
from rig.story import main, needs, write


def story(poletop):
    rules = (
        "\n".join(RULES.splitlines()[:4])
        + """
input  voltage(bus; pu: 0.5..1.5)  at bus.
output limit(inverter; kw: number) at inverter.
failsafe limit(I, Rated / 4) if inverter(I, _, Rated).
limit(I, Rated) if inverter(I, B, Rated), voltage(B, V), V < 1.05, not tag(I).
limit(I, 0)     if tag(I).
"""
    )
    c, d = bench(poletop, rules=rules)
    said = c.show("check coop.rules --grid grid").said + c.checked("put tag inverter=i1", "ann").said
    needs(lambda: d["i1"].kw == 0, "the tag", 30, 0.3)
    for name in ("s1", "s2", "s3"):
        c.kill(name)
    time.sleep(5)
    print("With its hosts gone, the tagged i1 holds", d["i1"].kw, "kW.")
    if d["i1"].kw > 0 and "take" not in said:
        return "the tagged inverter was switched on, and nothing had warned of it"
    c.start("s1", "s2", "s3")
    write("untagged.rules", rules.replace("limit(I, 0)     if tag(I).", ""))
    needs(lambda: c.run("deploy untagged.rules --yes").returncode == 0, "a deploy", 60, 1)
    if "no effect in fail-safe" not in c.show("deploy coop.rules").said:
        return "a deploy that brought the rule back did not ask"


main(story)
