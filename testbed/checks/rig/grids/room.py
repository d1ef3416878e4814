"""Four buses, which may each use the room that their inverters' scheduled envelopes leave."""

import time

from ..story import stamp, write
from .network import Network

ROOM = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
schedule envelope(inverter; kw: 0..1000) at inverter.
output room(bus; kw: number) at bus.
failsafe room(B, 0) if bus(B, _).
promised(sum Kw) if envelope(_, Kw).
room(B, 100 - Kw) if bus(B, _), promised(Kw).
"""
OPTIONAL_ROOM = ROOM.replace("at inverter.", "at inverter optional.")
COUNT = 4


class Room(Network):
    """Each inverter has an envelope of 20 kW. `span` has that row's `from` and `until`."""

    def __init__(self, poletop: str, program: str) -> None:
        controllers = {"s0": "a,substation", "s1": "a,substation", "s2": "b,substation", "p0": "a,pole", "p1": "b,pole"}
        super().__init__(poletop, controllers, "standard")
        self.buses = [f"bus/b{n}" for n in range(COUNT)]
        self.init(
            bus=["id,controller", *(f"b{n},p{n // 2}" for n in range(COUNT))],
            inverter=["id,bus", *(f"i{n},b{n}" for n in range(COUNT))],
        )
        self.start(*self.controllers, *self.buses)
        for bus in self.buses:
            self.equip(bus, [bus], dict)
        self.deploy(program)
        self.span = f"{stamp(time.time() - 60)},{stamp(time.time() + 3600)}"
        write("envelopes.csv", "inverter,from,until,kw", *(f"i{n},{self.span},20" for n in range(COUNT)))
        self.must("schedule envelope --from envelopes.csv")
