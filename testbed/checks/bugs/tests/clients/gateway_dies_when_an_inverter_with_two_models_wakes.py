"""An inverter has model 701 with only its first phase, and model 103 with all three ("uses the older models for what
the newer ones leave out"). Its gateway starts at night. When the inverter wakes, the gateway's drivers panic, and a
healthy neighbour on the same gateway goes to full power. With --without the inverter is awake when the gateway
starts.
"""

from time import sleep

from rig.grids.street import STREET, shared_bus
from rig.modbus import Device
from rig.story import WITHOUT, main, needs
from rig.sunspec import Inverter, plain

PROGRAM = (
    STREET
    + """failsafe limit(I, 0) if inverter(I, _, _).
input power(inverter; kw: number) at inverter.
limit(I, 2) if power(I, _).
"""
)


class TwoModels(Inverter):
    def __init__(self):
        self.is_asleep = not WITHOUT
        super().__init__(701, models={103: plain(103)[103]} | plain(701))

    def read(self, address, count):
        super().read(address, count)
        new, old, r = self.at[701], self.at[103], self.registers
        r.update(
            {old: r[new + 12], old + 8: r[new + 45], old + 9: r[new + 45], old + 10: r[new + 45], old + 12: r[new + 8]}
        )
        r.update(
            {
                new + 68: 0xFFFF,
                new + 91: 0xFFFF,
                new + 2: 1 if self.is_asleep else 3,
                old + 36: 2 if self.is_asleep else 4,
            }
        )
        return Device.read(self, address, count)


def story(poletop):
    c = shared_bus(poletop)
    odd, neighbour = TwoModels(), Inverter(103)
    c.wire("bus/b1", odd.entry("i1", "b1"), neighbour.entry("i2"))
    c.start(*c.controllers, "bus/b1")
    c.deploy(PROGRAM)
    needs(lambda: neighbour.limit_kw() == 2, "control")
    sleep(1)
    odd.is_asleep = False
    sleep(15)
    status = c.processes["bus/b1"].poll()
    print(
        f"15 s after dawn: gateway's exit status {status}; i1 has {odd.limit_kw()} kW, i2 {neighbour.limit_kw()} kW; voltage {c.rows('voltage')}"
    )
    print(*[it for it in c.log("bus/b1").splitlines() if "panic" in it or "index out" in it], sep="\n")
    if status is not None or (odd.limit_kw(), neighbour.limit_kw()) != (2, 2) or "b1" not in c.rows("voltage"):
        return [
            f"the rules give 2 kW and the fail-safe is 0; the neighbour has {neighbour.limit_kw()} kW, and the gateway's exit status is {status}"
        ]
    return []


main(story)
