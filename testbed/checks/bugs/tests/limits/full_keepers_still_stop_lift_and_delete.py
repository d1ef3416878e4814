"""Keepers with `memory_mb = 200`, and a hard cap, are filled with facts, overrides and schedules until they refuse even
a small one. What docs/keepers.md says is never refused must then work and reach the inverters, also after every keeper
has restarted and one has lost its disk.
"""

import resource
from itertools import count

from rig.equipment import Bus
from rig.grids.farm import PROGRAM, Farm
from rig.limits import ENVELOPES, tried, write_envelopes
from rig.story import Void, main, needs, until, write

RULES = PROGRAM + ENVELOPES + "fact note(inverter, n: number; words: text) at inverter.\n"
MEMORY_MB, POLES = 200, 10


class Small(Farm):
    def start(self, *nodes):
        super().start(*nodes)
        for keeper in set(nodes) & set(self.keepers):
            resource.prlimit(self.processes[keeper].pid, resource.RLIMIT_DATA, ((MEMORY_MB + 256) << 20, 4 << 30))


def fill(c, make, sizes):
    for size in sizes:
        for saved in count():
            done = c.run(make(size))
            if done.returncode not in (0, 4):
                print(f"{saved} {make.__name__} of {size}, and then: {done.said[:200]!r}", list(map(c.rss, c.keepers)))
                break
        if "no memory" not in done.said:
            raise Void("it was not refused for memory")


def story(poletop):
    c, numbers = Small(poletop, POLES), count()
    c.init(
        "--operator bob=operate --operator eve=operate",
        feeder=["id,controller", *(f"f{f},p{f + 1}" for f in range(POLES))],
        bus=["id,feeder,controller", "b,f0,p1", *(f"b{b},f{b % POLES},p{b % POLES + 1}" for b in range(100))],
        inverter=["id,bus,rated_kw", "i,b,5", *(f"i{n},b{n % 100},5" for n in range(8000))],
    )
    for keeper in c.keepers:
        c.configure(keeper, memory_mb=MEMORY_MB, compile_memory_mb=1000)
    c.start(*c.controllers, "bus/b")
    bus = Bus(c, "bus/b", ["inverter/i"])
    c.deploy(RULES)
    c.deploy(RULES + "// Another.\n")
    for line in ("put cap inverter=i kw=4", "put cap inverter=i1 kw=4", "put cap inverter=i2 kw=4"):
        c.must(line)
    needs(lambda: bus.held("inverter/i") == 4, "control")

    def facts(rows):
        write("notes.csv", "inverter,n,words", *(f"i{n % 8000},{next(numbers)},work" for n in range(rows)))
        return "put note --from notes.csv --timeout 90s"

    def schedules(inverters):
        return write_envelopes([f"i{next(numbers) % 8000}" for _ in range(inverters)], 200)

    def overrides(buses):
        on = " ".join(f"bus/b{b}" for b in range(buses))
        return f"override wo-{next(numbers)} limit --at-most 4 --reason work --on {on}"

    c.must(schedules(400))
    for _ in range(5):
        c.must(overrides(100))
    fill(c, facts, [4000, 500])
    fill(c, schedules, [20])
    fill(c, overrides, [50])
    fill(c, facts, [50])
    for n, operator in enumerate(["bob", "eve"], 1):
        for line, kw in [
            ("stop", 0),
            (f"put cap inverter=i kw={n}", 0),
            ("lift stop", n),
            (f"delete cap inverter=i{n}", n),
            ("rollback --yes", n),
            (f"revoke --operator {operator}", n),
        ]:
            yield from tried(c, line, f"{line} --timeout 60s")
            if not until(lambda kw=kw: bus.held("inverter/i") == kw, 20):
                yield f"after `{line}`, the inverter has {bus.held('inverter/i')}"
        c.kill(*c.keepers)
        c.wipe(c.keepers[n])
        c.start(*c.keepers)
        c.await_leader()


main(story)
