"""Each keeper has `memory_mb = 200`. Overrides are given on a feeder of 8,000 inverters, up to 700 (the stated most is
10,000). Each should be saved, or refused with the reason, and the keepers should go on saving, also after a restart.
With --without, only 50 are given.
"""

from rig.api import Api, override
from rig.grids.farm import PROGRAM, Farm
from rig.story import WITHOUT, main

RULES = "table feeder(id; controller) at controller.\n" + PROGRAM.replace(
    "bus(id; controller)", "bus(id; feeder, controller)"
)


def story(poletop):
    c = Farm(poletop)
    c.init(
        feeder=["id,controller", "f1,p1"],
        bus=["id,feeder,controller", *(f"b{b},f1,p{b % 2 + 1}" for b in range(4))],
        inverter=["id,bus,rated_kw", *(f"i{n},b{n % 4},5" for n in range(8000))],
    )
    for config in (c.folder(it) / "node.toml" for it in c.keepers):
        config.write_text("memory_mb = 200\ncompile_memory_mb = 1000\n" + config.read_text())
    c.start(*c.keepers, *c.poles)
    c.deploy(RULES)
    api, saved = Api("operate"), 0
    while saved < (50 if WITHOUT else 700):
        code, answer = api.change(override(f"wo-{saved}", 4, on=["feeder/f1"]), seconds=15)
        if code != 200:
            print("the next gets", code, answer)
            break
        saved += 1
    print(saved, "overrides are saved. The keepers use, in MB:", {it: c.rss(it) for it in c.keepers})
    before = c.show("lift wo-0 --timeout 20s", "operate")
    c.stop(*c.keepers)
    c.start(*c.keepers)
    print("the keepers have been restarted")
    after = c.show("lift wo-1 --timeout 60s", "operate")
    print(*{line.split("Z ", 1)[-1] for it in c.keepers for line in c.log(it).splitlines() if "memory" in line})
    return before.returncode != 0 or after.returncode != 0


main(story)
