"""A fact's file has semicolons and the numbers `1.500` and `2.000`, which the keepers are to refuse as doubtful.

If anybody has put any row of that fact, they accept it, and the device gets 1.5. With `--without` nobody has.
"""

from time import sleep

from rig.grids.metered import Metered
from rig.story import WITHOUT, main, needs

PROGRAM = """
table  bus(id; controller)    at controller.
fact   cap(bus; kw: number)   at bus.
output limit(bus; kw: number) at bus take min.
failsafe limit(B, 5000) if bus(B, _).
limit(B, Kw) if cap(B, Kw).
"""


def story(poletop):
    cluster = Metered(poletop, bus=["id,controller", "b1,p1", "b2,p1", "b3,p1"], cap=["bus;kw", "b1;900", "b2;800"])
    cluster.up({"bus/b1": ["bus/b1"]})
    cluster.deploy(PROGRAM)
    needs(lambda: cluster.record.held("bus/b1", "limit") == 900, "the first limit")
    if not WITHOUT:
        cluster.must("put cap bus=b3 kw=700")
    cluster.init(cap=["bus;kw", "b1;1.500", "b2;2.000"])
    done = cluster.run("deploy --grid cluster/grid --yes --timeout 30s")
    print(*(done.stdout + done.stderr).splitlines()[:2], sep="\n")
    sleep(5)
    return (
        [f"the file was saved, and the limit of b1 went from 900 to {cluster.record.held('bus/b1', 'limit')}"]
        if done.returncode == 0
        else []
    )


main(story)
