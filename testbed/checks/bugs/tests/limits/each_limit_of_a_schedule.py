"""Each limit that docs/schedules.md states is tried from both sides, on keepers of 4 GB. They must then restart with
all that they saved.
"""

from rig.grids.farm import PROGRAM, Farm
from rig.limits import ENVELOPES, ROW_BYTES, tried, write_envelopes
from rig.story import main

FEEDERS, BUSES = 80, 5


def save(feeders, buses, megabytes):
    inverters = [f"i{f}_{b}" for f in feeders for b in range(buses)]
    return write_envelopes(inverters, int(megabytes * 1e6 / len(inverters) / ROW_BYTES))


def story(poletop):
    c, buses = Farm(poletop, FEEDERS), [(f, f"{f}_{b}") for f in range(FEEDERS) for b in range(BUSES)]
    c.init(
        feeder=["id,controller", *(f"f{f},p{f + 1}" for f in range(FEEDERS))],
        bus=["id,feeder,controller", *(f"b{it},f{f},p{f + 1}" for f, it in buses)],
        inverter=["id,bus,rated_kw", *(f"i{it},b{it},5" for _, it in buses)],
    )
    for keeper in c.keepers:
        c.configure(keeper, memory_mb=3800)
    c.start(*c.keepers)
    c.deploy(PROGRAM + ENVELOPES)
    yield from tried(c, "0.98 MB for a gateway", save([79], 1, 0.98))
    yield from tried(c, "1.06 MB for a gateway", save([79], 1, 1.06), "may take 1.0")
    yield from tried(c, "3.85 MB for a site", save([0], BUSES, 3.85))
    yield from tried(c, "4 MB for a site", save([0], BUSES, 4), "may take 3.9")
    yield from tried(c, "a save of 51 MB", save(range(1, 15), BUSES, 51), "may have")
    for first in range(1, 66, 13):
        yield from tried(c, "a save of 48 MB", save(range(first, first + 13), BUSES, 48))
    yield from tried(c, "267 MB in all", save(range(66, 73), BUSES, 22))
    yield from tried(c, "270 MB in all", save([73], BUSES, 3), "the whole grid")
    before = c.must("schedule envelope --of i72_4")
    c.stop(*c.keepers)
    c.start(*c.keepers)
    yield from tried(c, "a put after a restart", "put cap inverter=i0_0 kw=1 --timeout 90s")
    if c.must("schedule envelope --of i72_4") != before:
        yield "rows were lost at the restart"
    yield from tried(c, "clearing", "schedule envelope --clear --no-wait --yes")


main(story)
