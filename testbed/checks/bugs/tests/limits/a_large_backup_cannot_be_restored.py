"""Three grid models of 24 MB are deployed, which is well within a request's limit. The keepers keep all three, and so
does the backup. Once every keeper is lost, its restore is refused as too large a request.

Keepers that lack the memory for it must refuse it, and say so. With --without there is one deploy.
"""

import random

from rig.grids.farm import PROGRAM, Farm
from rig.limits import tried
from rig.story import WITHOUT, main, write

RESTORE = "restore night.backup --yes"


def story(poletop):
    c, draw = Farm(poletop), random.Random(1)
    c.init(bus=["id,controller", "b0,p1"], inverter=["id,bus,rated_kw", "i0,b0,5"])
    c.start(*c.controllers)
    for _ in range(1 if WITHOUT else 3):
        rows = (f"i{n},b0,5,{draw.randbytes(60_000).hex()}" for n in range(200))
        write("cluster/grid/inverter.csv", "id,bus,rated_kw,notes", *rows)
        c.deploy(PROGRAM)
    c.must("put cap inverter=i0 kw=0")
    c.must("backup night.backup --timeout 120s")
    for memory_mb, refusal in [(200, "memory_mb"), (2000, "")][WITHOUT:]:
        for keeper in c.keepers:
            c.configure(keeper, memory_mb=memory_mb)
        c.lose_every_keeper()
        yield from tried(c, f"a restore in {memory_mb} MB", RESTORE, refusal)
    if "i0" not in c.show("facts").stdout:
        yield "the tag is lost"


main(story)
