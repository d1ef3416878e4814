"""Two inverters' reversion timers cannot be switched off. A model 704 that is written point by point confirms the stop, and
keeps the reversion value from before it, so it starts when its gateway dies. A model 123 that refuses a timer of 0 goes to full
power again and again, while its gateway lives. With --without both take a timer of 0.
"""

from time import sleep

from rig.cluster import Cluster
from rig.modbus import Refusal
from rig.story import WITHOUT, main, needs
from rig.sunspec import Inverter

RULES = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
input power(inverter; kw: number) at inverter.
output limit(inverter; kw: number) at inverter.
failsafe limit(I, 2) if inverter(I, _).
limit(I, 3) if power(I, _).
"""


class HasALeastTimer(Inverter):
    def write(self, address, words):
        if len(words) > 2:
            raise Refusal(2)
        super().write(address, [max(it, 4) if at == self.timer and not WITHOUT else it for at, it in enumerate(words, address)])


class RefusesNoTimer(Inverter):
    def write(self, address, words):
        if (self.timer, 0) in enumerate(words, address) and not WITHOUT:
            raise Refusal(3)
        super().write(address, words)


def story(poletop):
    c, newer, older = Cluster(poletop, poles=[]), HasALeastTimer(701), RefusesNoTimer(103)
    c.init(bus=["id,controller", "b,s1"], inverter=["id,bus", "newer,b", "older,b"])
    c.wire("bus/b", newer.entry("newer"), older.entry("older"))
    c.start(*c.controllers, "bus/b")
    c.deploy(RULES)
    needs(lambda: newer.limit_kw() == older.limit_kw() == 3, "control")
    c.show("stop")
    seen = [sleep(0.02) or older.limit_kw() for _ in range(500)]
    if share := seen.count(5) / 5:
        yield f"under the stop, with its gateway alive, the model 123 was at full power {share}% of the time"
    c.kill("bus/b")
    sleep(6)
    if newer.limit_kw():
        yield f"under the stop, the model 704 has reverted to {newer.limit_kw()} kW"


main(story)
