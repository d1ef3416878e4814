"""With a `grid put` after each deploy, `rollback` reaches only the last 16 deploys, and not 32. With --without there
are no puts.
"""

from rig.grids.town import RATED, Town
from rig.story import WITHOUT, main, write


def story(poletop):
    c = Town(poletop, RATED).up()
    for n in range(19):
        write("next.rules", RATED + f"// Edition {n}.")
        c.must("deploy next.rules --yes")
        if not WITHOUT:
            c.must(f"grid put inverter id=i1 rated_kw=4.{n + 10}")
    print("20 deploys have been saved")
    return c.show("rollback 1 --yes").returncode != 0


main(story)
