"""One gateway has 25,000 inverters, where docs/language.md allows about 45,000. Control is steady. Each fact that is
saved stops its control thread for seconds, since it looks each output up by a search through all the others. Its
leases run out meanwhile, and it writes the fail-safe late.

--without: it has 2,500.

--most: it has 44,000. The first assignment then takes so long that the watchdog may abort it.
"""

import sys
import time

from rig.grids.network import Network
from rig.story import WITHOUT, main, needs, now, until

PROGRAM = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
fact cap(bus; kw: number) at bus.
input voltage(bus; pu: number) at bus.
output limit(inverter; kw: number) at inverter.
failsafe limit(I, -1) if inverter(I, _).
limit(I, Kw) if inverter(I, B), cap(B, Kw), voltage(B, _).
"""
WATCHED = "inverter/i00000"


def story(poletop):
    count = 2_500 if WITHOUT else 44_000 if "--most" in sys.argv else 25_000
    cluster = Network(poletop, {f"s{n}": "a,substation" for n in range(3)} | {"p": "a,pole"})
    cluster.init(
        bus=["id,controller", "farm,p"],
        inverter=["id,bus", *(f"i{n:05},farm" for n in range(count))],
        cap=["bus,kw", "farm,100"],
    )
    cluster.start(*cluster.controllers, "bus/farm")
    cluster.equip("bus/farm", ["bus/farm", WATCHED], lambda: {("bus/farm", "voltage"): {"pu": 1}})
    cluster.deploy(PROGRAM)
    writes, failed = cluster.record.of(WATCHED, "limit"), 0
    gateway = cluster.processes["bus/farm"]
    until(lambda: writes or gateway.poll() is not None, 60)
    if gateway.poll() is not None:
        print(f"the gateway ended with {gateway.poll()}:", cluster.log("bus/farm").splitlines()[-1])
        return True
    for kw in (100, 101, 102):
        needs(lambda kw=kw: cluster.record.state(WATCHED, "limit") == (kw, "rule"), "control", 60)
        since = now()
        time.sleep(8)
        print(
            f"{count} inverters. Fail-safes in 8 s with no change:",
            sum(it["source"] != "rule" and it["at"] > since for it in writes),
        )
        last = len(writes) - 1
        cluster.must(f"put cap bus=farm kw={kw + 1}")
        saved = now()
        needs(lambda kw=kw: cluster.record.state(WATCHED, "limit") == (kw + 1, "rule"), "the new value", 60)
        lapses = [
            round(b["at"] - a["expires"], 2)
            for a, b in zip(writes[last:], writes[last + 1 :], strict=False)
            if a["source"] == "rule" and a["expires"] < b["at"]
        ]
        print(
            f"    a fact was in force after {writes[-1]['at'] - saved:.1f} s.",
            f"The lease had ended {lapses[0]} s before the gateway next wrote." if lapses else "No lease ended.",
        )
        failed += bool(lapses)
    return failed >= 2


main(story)
