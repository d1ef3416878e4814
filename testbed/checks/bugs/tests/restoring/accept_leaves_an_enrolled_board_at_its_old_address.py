"""An enrolled pole gets a new address. The operator follows the manual: `init`, `enrol accept` again, a restart and a deploy. `accept`
keeps the board's old node.toml, warns only that it differs, and calls the board ready. The pole goes on listening at its old
address, so no gateway can reach it, while `sites --troubled` lists nothing. A pole that becomes a substation likewise gets no `api`.

`accept` should bring `listen`, `api` and the contacts up to date, as `init` does for a board that is not enrolled.

`--without` does not enrol the pole.
"""

import socket
from pathlib import Path
from time import sleep

from rig.cluster import Cluster
from rig.equipment import equip
from rig.story import WITHOUT, main, needs

PROGRAM = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
input power(inverter; kw: number) at inverter.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
limit(I, 5) if power(I, _).
"""
NEW = ("127.0.0.1", 7410)


def is_free(address):
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        try:
            probe.bind(address)
        except OSError:
            return False
        return True


def story(poletop):
    cluster = Cluster(poletop)
    cluster.init(bus=["id,controller", "a,p1"], inverter=["id,bus", "i1,a"])
    board = cluster.folder("p1") if WITHOUT else Path("board")
    accept = f"enrol accept {cluster.folder('p1')} {board}"
    if not WITHOUT:
        cluster.must(f"enrol request p1 {board}")
        cluster.must(f"enrol sign {board}/request.pem --yes")
        cluster.must(accept)
    cluster.start(*cluster.keepers, "p2", "bus/a")
    cluster.serve("p1", f"node {board}/node.toml")
    equip(cluster, "bus/a", ["i1"])
    cluster.deploy(PROGRAM)
    needs(lambda: cluster.record.computed("inverter/i1") == 5, "control")

    cluster.addresses["p1"] = "{}:{}".format(*NEW)
    cluster.init()
    if not WITHOUT and cluster.show(accept).returncode:
        return
    cluster.stop("p1")
    cluster.serve("p1", f"node {board}/node.toml")
    cluster.must("deploy --grid cluster/grid --yes")
    sleep(5)
    if is_free(NEW):
        cluster.show("sites --troubled")
        yield "after the manual's steps, p1 does not listen at its new address"


main(story)
