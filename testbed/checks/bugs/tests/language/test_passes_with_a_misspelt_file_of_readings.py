"""A case says that an inverter which makes 60 kW fails safe, and the program does no such thing. The case passes all
the same, with no warning, since its folder of readings has `powr.csv`. So does one whose expectation has no bound.

`--without` spells the file right, and gives the bound.
"""

from rig.cluster import Cluster
from rig.grids.capped import capped
from rig.story import WITHOUT, main, write


def story(poletop):
    cluster = Cluster(poletop)
    cluster.init(bus=["id,controller", "a,p1"], inverter=["id,bus", "i1,a"])
    write("a.rules", capped(failsafe_kw=0))
    write(f"noon/{'power' if WITHOUT else 'powr'}.csv", "inverter,kw", "i1,60")
    cases = {
        "a misspelt file": ['readings = "noon"', 'expect.limit.i1 = "failsafe"'],
        "no bound": ["given.power.i1 = 60", f"expect.limit.i1 = {{{'most = 5' * WITHOUT}}}"],
    }
    for name, lines in cases.items():
        write("a.tests.toml", 'grid = "grid"', "[[case]]", f'name = "{name}"', *lines)
        if cluster.show("test a.rules").returncode == 0:
            yield f"the case with {name} passes"


main(story)
