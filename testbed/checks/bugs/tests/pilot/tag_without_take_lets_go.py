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
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, Rated / 4) if inverter(I, _, Rated).
limit(I, Rated) if inverter(I, B, Rated), voltage(B, V), V < 1.05, not tag(I).
limit(I, 0)     if tag(I).
"""
    )
    loose = rules.replace(" take min", "")
    write("loose.rules", loose)
    write("untagged.rules", loose.replace("limit(I, 0)     if tag(I).", ""))
    c, d = bench(poletop, rules=rules)

    def is_refused(line):
        done = c.show(line)
        return done.returncode == 1 and "would ignore `tag`" in done.said and "take min" in done.said

    for line in ("check loose.rules --grid grid", "deploy loose.rules --yes"):
        if not is_refused(line):
            return f"`{line}` let a fail-safe ignore the tag"
    c.checked("put tag inverter=i1", "ann")
    needs(lambda: d["i1"].kw == 0, "the tag", 30, 0.3)
    for name in ("s1", "s2", "s3"):
        c.kill(name)
    time.sleep(5)
    needs(lambda: d["i2"].kw == 2, "its neighbour's fail-safe", 30, 0.3)
    print("With its hosts gone, the tagged i1 holds", d["i1"].kw, "kW.")
    if d["i1"].kw > 0:
        return "the tagged inverter was switched on"
    c.start("s1", "s2", "s3")
    needs(lambda: c.run("deploy untagged.rules --yes --shelve tag").returncode == 0, "a deploy", 60, 1)
    if not is_refused("deploy loose.rules --yes"):
        return "a deploy that brought the rule back was not refused"


main(story)
