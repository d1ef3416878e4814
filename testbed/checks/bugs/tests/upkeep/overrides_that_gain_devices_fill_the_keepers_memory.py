"""Each keeper has `memory_mb = 200`. 150 overrides are given on a small feeder. Then `grid put` switches four buses
with 8,000 inverters to it. That should be refused, or the keepers should go on saving, also after a restart.

`--without` leaves the buses where they are.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from rig.cluster import Cluster
from rig.story import WITHOUT, main

PROGRAM = """table feeder(id; controller) at controller.
table bus(id; feeder, controller) at controller.
table inverter(id; bus) at bus.
input power(inverter; kw: number) at inverter.
output limit(inverter; kw: number) at inverter.
failsafe limit(I, 1) if inverter(I, _).
limit(I, 100) if power(I, _).
"""


def story(poletop):
    cluster = Cluster(poletop)
    cluster.init(
        feeder=["id,controller", "f1,p1", "f2,p1"],
        bus=["id,feeder,controller", *(f"b{b},f1,p{b % 2 + 1}" for b in range(4)), "bx,f2,p1"],
        inverter=["id,bus", *(f"i{n},b{n % 4}" for n in range(8000)), "ix,bx"],
    )
    for config in (cluster.folder(it) / "node.toml" for it in cluster.keepers):
        config.write_text("memory_mb = 200\ncompile_memory_mb = 1000\n" + config.read_text())
    cluster.start(*cluster.controllers)
    cluster.deploy(PROGRAM)
    with ThreadPoolExecutor(25) as pool:
        list(
            pool.map(
                lambda n: cluster.must(f"override wo-{n} limit --at-most 4 --on feeder/f2 --reason work", "operate"),
                range(150),
            )
        )
    for bus in range(0 if WITHOUT else 4):
        print(cluster.run(f"grid put bus id=b{bus} feeder=f2 --yes --timeout 30s").said)
    time.sleep(10)
    print(cluster.run("override crew limit --at-most 0 --on inverter/i1 --reason work", "operate").said[:250])
    cluster.stop(*cluster.keepers)
    cluster.start(*cluster.keepers)
    lift = cluster.run("lift wo-1 --timeout 60s", "operate")
    print(lift.said)
    print(
        *{
            line.split("Z ", 1)[-1]
            for it in cluster.keepers
            for line in cluster.log(it).splitlines()
            if "memory" in line
        },
        sep="\n",
    )
    if lift.returncode not in (0, 4):
        yield "after a restart the keepers have no memory for their own ledger, and not even a lift is saved"


main(story)
