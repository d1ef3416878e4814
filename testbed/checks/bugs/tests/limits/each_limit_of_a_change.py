"""The limits that docs/keepers.md puts on one change are tried from both sides, on keepers of 4 GB. A refusal must
leave the revision as it was.
"""

import random

from rig.grids.farm import PROGRAM, Farm
from rig.limits import tried
from rig.story import main, write

DEPLOY = "deploy program.rules --grid cluster/grid --yes --insist --timeout 90s"
PAIRS = "a(1).\na(N + 1) if a(N), N < {}.\n"


def with_notes(mebibytes):
    rows = (f"i{n},b0,5,{'x' * (2**20 // 10 - 12)}" for n in range(int(10 * mebibytes)))
    write("cluster/grid/inverter.csv", "id,bus,rated_kw,notes", *rows)
    return DEPLOY


def with_inverters(count, buses, id_bytes=0):
    draw = random.Random(1)
    rows = (f"i{n}{draw.randbytes(id_bytes * (n > 0)).hex()},b{n % buses},5" for n in range(count))
    write("cluster/grid/inverter.csv", "id,bus,rated_kw", *rows)
    return DEPLOY


def with_rules(rules):
    write("program.rules", PROGRAM + "fact note(inverter; words: text) at inverter.\n" + rules)
    return with_inverters(1, 1)


def story(poletop):
    c = Farm(poletop)
    buses = range(8)
    c.init(
        bus=["id,controller", *(f"b{b},p1" for b in buses)],
        inverter=["id,bus,rated_kw", *(f"i{b},b{b},5" for b in buses)],
    )
    c.start(*c.controllers)
    c.must(with_rules(""))

    def both(what, make, under, over, refusal):
        yield from tried(c, f"{under} {what}", make(under))
        before = c.ask("status")["program"], c.must("facts")
        yield from tried(c, f"{over} {what}", make(over), refusal)
        if (c.ask("status")["program"], c.must("facts")) != before:
            yield f"{over} {what}: something was saved"

    yield from both("bytes in a row", lambda it: f"put note inverter=i0 words={'x' * it}", 16_250, 16_384, "16384")
    yield from both("MiB in a request", with_notes, 63.8, 64.2, "may have")
    yield from both("inverters at a gateway", lambda it: with_inverters(it, 1), 40_000, 200_000, "gateway")
    yield from both("long ids at a site", lambda it: with_inverters(it, 8, 40), 60_000, 95_000, "slice")
    c.must(with_rules(""))
    for setting, rule, over, refusal in [
        ({"compile_memory_mb": 200}, "pair(A, B) if a(A), a(B).", 2400, "memory"),
        ({"compile_deadline_s": 1}, "odd(A) if a(A), a(B), A * B < 0.", 9000, "compile_deadline_s"),
    ]:
        c.stop(*c.keepers)
        for keeper in c.keepers:
            c.configure(keeper, **setting)
        c.start(*c.keepers)
        yield from both(f"with {setting}", lambda it, rule=rule: with_rules(PAIRS.format(it) + rule), 100, over, refusal)
    yield from tried(c, "a put at the end", "put cap inverter=i0 kw=1")


main(story)
