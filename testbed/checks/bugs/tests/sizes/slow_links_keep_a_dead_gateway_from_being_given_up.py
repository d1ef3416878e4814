"""Nothing is overloaded. Six gateways feed a total under `lease 10 s`, and their readings are `optional`. Their links
come to take 0.65 s each way, which that lease rides out: nothing fails safe. One gateway then dies. The others should
go on without its reading. But their hosts take round trips of over a second for an overload, call no gateway, and so
give it up only some 9 s after the others' leases have ended.
With --without, the links take 0.4 s each way.
"""

from time import sleep

from common import Fleet
from rig.network import Spread
from rig.story import WITHOUT, Void, main, needs, now

RULES = """lease 10 s.
table bus(id; controller) at controller.
table inverter(id; bus) at bus.
input power(inverter; kw: number) at inverter optional.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
solar(sum P) if power(_, P).
limit(I, 100 - Kw) if inverter(I, _), solar(Kw).
"""
COUNT, WATCHED_S = 6, 30


def story(poletop):
    c = Spread(poletop, {**{f"s{n}": "a,substation" for n in range(3)}, "p1": "a,pole", "p2": "a,pole"}, "clean")
    c.runs_edge, inverter = True, {f"bus/b{n}": f"inverter/i{n}" for n in range(COUNT)}
    c.init(bus=["id,controller", *(f"b{n},p1" for n in range(COUNT))], inverter=["id,bus", *(f"i{n},b{n}" for n in range(COUNT))])
    c.start(*c.controllers, *inverter)
    fleet = Fleet(c, {it: [inverter[it]] for it in inverter}, lambda it: {(inverter[it], "power"): {"kw": 3 + now() % 7 // 1}})
    c.deploy(RULES)
    needs(lambda: all(map(fleet.computed, inverter.values())), "control")
    began = now()
    c.network.slow(inverter, 0.4 if WITHOUT else 0.65)
    sleep(20)
    if any(it["at"] > began and it["source"] != "rule" for it in fleet.writes):
        raise Void("the slow links alone failed a device safe")
    dead, *living = inverter
    c.kill(dead)
    unserved, died, own = 0, now(), fleet.of(inverter[living[0]])
    for _ in range(10 * WATCHED_S):
        sleep(0.1)
        unserved += sum(fleet.computed(inverter[it]) is None for it in living) / len(living) / 10
    print([(round(it["at"] - died, 1), it["source"]) for n, it in enumerate(own) if n and it["source"] != own[n - 1]["source"]])
    print(f"in the {WATCHED_S} s after its death, each living inverter was in fail-safe for {unserved:.1f} s")
    return unserved > 2 and f"one dead gateway kept the others in fail-safe for {unserved:.0f} s of {WATCHED_S}"


main(story)
