"""With default settings the alarm that no keeper leads takes about 35 s, and not one look of 15 s and 2 s."""

import time

from rig.grids.coop import bench
from rig.story import main


def story(poletop):
    c, _ = bench(poletop, pole=True)
    c.historian("")
    time.sleep(3)
    c.kill("s1"), c.kill("s3")
    began = time.time()
    while time.time() - began < 100 and "keepers" not in c.run("alarms").said:
        time.sleep(1)
    took = time.time() - began
    c.show("alarms")

    if took > 25:
        return f"the alarm took {took:.0f} s"


main(story)
