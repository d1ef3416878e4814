"""Model 704 inverters at 3 kW answer writes with exception 4 for a moment, just as the stop comes, and their timers take them to
their fail-safe of 1.5 kW. Their gateways then write them 3 kW again, with no timer, before the 0. With --without they refuse nothing.
"""

from time import sleep

from rig.equipment import Client
from rig.grids.street import STREET, street
from rig.modbus import Refusal
from rig.story import WITHOUT, main, needs
from rig.sunspec import Inverter

PROGRAM = (
    STREET
    + """failsafe limit(I, 1.5) if inverter(I, _, _).
limit(I, 3) if inverter(I, B, _), voltage(B, _).
"""
)


class Busy(Inverter):
    """It is busy from its first write of 0 until its timer has ended."""

    has_seen_the_stop, has_recovered, highest_since = False, WITHOUT, 0

    def write(self, address, words):
        self.has_seen_the_stop |= 0 in (dict(enumerate(words, address)).get(it) for it in (self.value, self.value + 1))
        self.has_recovered |= self.has_seen_the_stop and self.limit_kw() < 3
        if self.has_seen_the_stop and not self.has_recovered:
            raise Refusal(4)
        was_lower = self.limit_kw() < 3
        super().write(address, words)
        if self.has_seen_the_stop and was_lower:
            self.highest_since = max(self.highest_since, self.limit_kw())


def story(poletop):
    inverters = {f"b{n}": Busy(701) for n in range(1, 7)}
    c = street(poletop, len(inverters))
    for bus, inverter in inverters.items():
        c.wire(f"bus/{bus}", inverter.entry(f"i{bus[1:]}"))
        Client(c, f"bus/{bus}", {(f"bus/{bus}", "voltage"): {"pu": 1}})
        c.start(f"bus/{bus}")
    c.start(*c.controllers)
    c.deploy(PROGRAM)
    needs(lambda: all(it.limit_kw() == 3 for it in inverters.values()), "control")
    sleep(2)
    c.show("stop --reason fire")
    needs(lambda: all(it.limit_kw() == 0 for it in inverters.values()), "the stop")
    return [f"under the stop, {bus}'s was raised to {it.highest_since} kW" for bus, it in inverters.items() if it.highest_since > 1.5]


main(story)
