"""As many overrides are given as may be in force. One more must be refused, and the stop and lifts must still work and
reach the inverters, also after every keeper has restarted.
"""

from concurrent.futures import ThreadPoolExecutor

from rig.api import Api, override
from rig.grids.farm import Farm
from rig.limits import tried
from rig.story import main, now, time_until

MOST, CLIENTS = 10_000, 16


def give(first):
    api = Api("administer")
    for n in range(first, MOST, CLIENTS):
        api.must(override(f"wo-{n}", 4, [f"inverter/i{n % 2}_{n // 2 % 50}"]))


def story(poletop):
    c, began = Farm(poletop), now()
    c.simple(each=50)
    with ThreadPoolExecutor(CLIENTS) as pool:
        list(pool.map(give, range(CLIENTS)))
    print(f"given after {now() - began:.0f} s", list(map(c.rss, c.processes)))
    yield from tried(c, "one more", "override more limit --at-most 3 --reason work", "10000")
    for restarts in (False, True):
        if restarts:
            c.kill(*c.keepers)
            c.start(*c.keepers)
            c.await_leader()
        for line, kw in [("stop", 0), ("lift stop", 4), (f"lift wo-{int(restarts)}", 4)][: 2 + restarts]:
            yield from tried(c, line, line)
            if not time_until(lambda kw=kw: c.all_hold(kw), 10):
                yield f"10 s after `{line}`, some inverter does not have {kw}"


main(story)
