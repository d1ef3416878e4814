"""In `main`, a tagged inverter gets no value, and has a fail-safe of 0. The others' fail-safe is a share, which a second tag makes divide by 0.
`main` is halted, and all its `failsafe` rules overlook that tag. `put --wait` says that it is in force and exits with 0, and the inverter has 2 kW.

Right: the tag holds its inverter at 0. At the least, it is not confirmed.
--without: the share cannot fault.
"""

from common import Grid, program
from rig.story import WITHOUT, main, until

MAIN = f"""fact tag(inverter) at inverter.
free(sum 1) if inverter(I, _, _), not tag(I).
failsafe limit(I, 0) if tag(I).
failsafe limit(I, 2 / {"N" if WITHOUT else "(N - 1)"}) if inverter(I, _, _), not tag(I), free(N).
limit(I, R) if inverter(I, _, R), not tag(I).
"""


def story(poletop):
    cluster = Grid(poletop, links="direct")
    cluster.deployed("main", program("", MAIN))
    cluster.must("put tag inverter=i0")
    cluster.await_limits(0, 10, 10)
    done = cluster.show("put tag inverter=i1 --wait 20s")
    if done.returncode == 0 and not until(lambda: cluster.limits()[1] == 0, 4):
        yield f"the tag is confirmed, and i1 has {cluster.limits()[1]} kW"


main(story)
