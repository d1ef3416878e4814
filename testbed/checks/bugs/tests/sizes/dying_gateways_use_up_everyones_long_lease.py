"""There are 60 gateways, on clean links. A total over the whole grid has the advised `lease 60 s`, its readings are
`optional`, and nothing moves. Each second one flaky gateway is heard for the last time, as in any large fleet. Each dates the sum until it is
given up, after 57 s, so from then on no healthy device has over 4 s of its lease left. Six healthy gateways then lose
their links for 6 s, a tenth of the lease, which they should ride out. With --without, the flaky ones
all die together.
"""

import json
import statistics
from time import sleep

from common import Fleet
from rig.network import Spread
from rig.story import WITHOUT, background, main, needs, now

RULES = """lease 60 s.
pace 2 s.
table bus(id; controller) at controller.
table inverter(id; bus) at bus.
input power(inverter; kw: number) at inverter optional.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
solar(sum P) if power(_, P).
limit(I, 5) if inverter(I, _), solar(Kw), Kw < 1000.
"""
COUNT, WELL = 60, 12


def story(poletop):
    c = Spread(poletop, {f"{it[0]}{n}": f"a{n},{it}" for n in range(3) for it in ("substation", "pole")}, "clean")
    c.runs_edge, gateways = True, [f"bus/b{n}" for n in range(COUNT)]
    c.init(
        bus=["id,controller", *(f"b{n},p{n % 3}" for n in range(COUNT))],
        inverter=["id,bus", *(f"i{n},b{n}" for n in range(COUNT))],
    )
    inverter = {it: f"inverter/i{it[5:]}" for it in gateways}
    for gateway in gateways:
        c.configure(gateway, counters="counters.json")
    c.start(*c.controllers, *gateways)
    fleet = Fleet(c, {it: [inverter[it]] for it in gateways}, lambda it: {(inverter[it], "power"): {"kw": 3}})
    c.deploy(RULES)
    needs(lambda: all(map(fleet.computed, inverter.values())), "control")

    def die_in_turn():
        c.kill(*gateways[WELL:])
        for gateway in gateways[WELL:] * (not WITHOUT):
            c.start(gateway)
            sleep(1)
            c.kill(gateway)

    def wire_bytes():
        totals = [json.loads((c.folder(it) / "counters.json").read_text())["traffic"] for it in gateways[:WELL]]
        return statistics.mean(sum(it[f"udp_bytes_{way}"] + 28 * it[f"udp_{way}"] for way in ("in", "out")) for it in totals)

    background(die_in_turn)
    sleep(65)
    began, before, left = now(), wire_bytes(), []
    while now() < began + 20:
        left += [fleet.last(inverter[it])["expires"] - now() for it in gateways[:WELL]]
        sleep(0.2)
    print(f"healthy devices have {statistics.median(left):.1f} s of their leases left, at the median")
    print(f"their gateways use {(wire_bytes() - before) / 20 * 30 * 86400 / 1e6:.0f} MB a month")
    cut = gateways[: WELL // 2]
    c.network.isolate(cut)
    sleep(6)
    lapsed = [it for it in cut if not fleet.computed(inverter[it])]
    return lapsed and f"an outage of 6 s failed {len(lapsed)} of {len(cut)} healthy devices safe, under a lease of 60 s"


main(story)
