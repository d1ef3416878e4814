"""An administrator deploys a new grid model. A team whose key is limited to the program `market` then deploys that 40 times. Each program keeps its own earlier texts, but the
grid model's are found among the last 32 deploys of anyone's. So `rollback --grid` is refused, though the model has had only that one change.

Right: a limited key cannot touch the grid model, and `rollback --grid` takes back its last change. With --without, the team deploys 10 times.
"""

from common import Console, with_a_limited_key
from rig.story import WITHOUT, Void, main, write

MARKET = """program market.
table  bus(id; controller)    at controller.
output limit(bus; kw: number) at bus take min.
failsafe limit(B, 5) if bus(B, _).
limit(B, {}) if bus(B, _).
"""


def story(poletop):
    cluster = with_a_limited_key(poletop, "administer,program:market")
    console = Console(cluster, "vpp")
    write("cluster/grid/bus.csv", "id,controller", "b1,s1", "b7,s1")
    cluster.must("deploy --grid cluster/grid --yes")
    for nth in range(10 if WITHOUT else 40):
        if console.change(do="deploy", program={"name": "market.rules", "text": MARKET.format(10 + nth)}, grid=None)["outcome"] != "saved":
            raise Void("a deploy is refused")
    done = cluster.show("rollback --grid --yes")
    if done.returncode == 1:
        yield " ".join(done.said.split())


main(story)
