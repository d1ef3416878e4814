"""A calm Lakeshore's controllers and gateways share one core. Its feeders are started one by one until that
core is about 70% busy, and all are under control. Everything is then killed and started again together, as at a blackout's end.
Control should be back within 30 s (the known issues say 8 to 10). With --without, the feeders come back one by one.

It needs three cores: one for poletop, and two for the equipment. It prints who takes the core, and whose sockets overflow.
"""

import os
import resource
from pathlib import Path
from time import sleep

from common import Feeders, cpu_s, udp_counts
from rig.story import PROJECT, WITHOUT, Void, main, now, time_until, until

LOAD, PATIENCE_S, WATCHED_S = 0.72, 30, 72


def dropped_at_controllers():
    rows = [line.split() for line in Path("/proc/net/udp").read_text().splitlines()[1:]]
    return sum(int(row[-1]) for row in rows if 7400 <= int(row[1].split(":")[1], 16) < 8400)


def story(poletop):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    *others, core = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, others)
    grid = Feeders(poletop, "--controllers 50 --inverters 3800 --feeders 52 --largest 300")
    c, feeders = grid.c, []
    c.wrappers = dict.fromkeys([*c.controllers, *grid.of_feeder], ("taskset", "-c", str(core)))
    c.start(*c.controllers)
    c.deploy((PROJECT / "examples/programs/curtail.rules").read_text())

    def served():
        its = [it for feeder in feeders for gateway in grid.of_feeder[feeder] for it in grid.inverters[gateway]]
        return sum(grid.fleet.computed(it) is not None for it in its) / len(its)

    def measure(what, seconds):
        def totals():
            gateways = sum(cpu_s(c.processes[it].pid) for it in feeders)
            controllers = sum(cpu_s(c.processes[it].pid) for it in c.controllers)
            return [now(), gateways + controllers, gateways, *udp_counts(), dropped_at_controllers()]

        before = totals()
        sleep(seconds)
        took, *spent = (new - old for old, new in zip(before, totals(), strict=False))
        busy, gateways, sent, dropped, at_controllers = (it / took for it in spent)
        print(
            f"{what}: {served():.0%} served; the core is {busy:.0%} busy, {gateways:.0%} with gateways; "
            f"{sent:.0f} datagrams a second, {dropped:.0f} dropped, {at_controllers:.0f} of those at controllers"
        )
        return busy

    def start_gently(some):
        for feeder in some:
            grid.start(feeder)
            sleep(0.04 * len(grid.of_feeder[feeder]))

    waiting, busy = list(grid.of_feeder), 0
    while busy < LOAD - 0.04:
        wanted, more = max(20, 300 * (LOAD - busy)), []
        while waiting and sum(len(grid.of_feeder[it]) for it in more) < wanted:
            more.append(waiting.pop())
        start_gently(more)
        feeders += more
        if not more or not until(lambda: served() == 1, 30, 0.3):
            raise Void("the core was not filled gently")
        sleep(2)
        busy = measure(f"{sum(len(grid.of_feeder[it]) for it in feeders)} gateways", 3)
    c.kill(*c.processes)
    sleep(2)
    c.start(*c.controllers)
    for some in [[it] for it in feeders] if WITHOUT else [feeders]:
        grid.start(*some)
        sleep(0.05 * len(grid.of_feeder[some[0]]) * WITHOUT)
    began = now()
    while served() < 1 and now() < began + WATCHED_S:
        measure(f"{now() - began:.0f} s after the last start", 6)
    share, took = served(), now() - began
    c.spawn("stop", "stop")
    its = [it for feeder in feeders for gateway in grid.of_feeder[feeder] for it in grid.inverters[gateway]]
    print("a stop reached every inverter after", time_until(lambda: all(grid.fleet.held(it) == 0 for it in its), 20, 0.1), "s")
    if took > PATIENCE_S:
        return f"a core that was {busy:.0%} busy was still overloaded {took - 6:.0f} s after a blackout; at last {share:.0%} were served"


main(story)
