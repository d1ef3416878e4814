"""`stop` and `overrides stop` exit with 0 while devices have not confirmed."""

from rig.grids.coop import bench
from rig.story import main


def story(poletop):
    c, d = bench(poletop)
    c.kill("bus/b2")
    stop, again = c.show("stop --reason order", "ann"), c.show("overrides stop")
    print("i3 holds", d["i3"].kw, "kW.")
    if d["i3"].kw > 0 and stop.returncode == 0 and again.returncode == 0:
        return "an inverter is at full power, and both commands exit with 0"


main(story)
