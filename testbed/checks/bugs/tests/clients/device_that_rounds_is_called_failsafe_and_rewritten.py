"""Equipment rounds what it is sent, by well under the 1% that "counts as rounding". An inverter that obeys is shown for
good as unwritten, with a high alarm and hours of fail-safe in the report. A regulator is sent its one `hold` command
every 2 s, without end. With --without neither rounds.
"""

from time import sleep

from rig.grids.street import STREET, Street
from rig.modbus import Device, mapped
from rig.story import WITHOUT, main, needs
from rig.sunspec import Inverter

PROGRAM = (
    STREET
    + """table regulator(id; bus) at bus.
output target(regulator; volts: number) at regulator hold.
failsafe limit(I, 0) if inverter(I, _, _).
limit(I, 2.012) if inverter(I, B, _), voltage(B, _).
target(R, 122.37) if regulator(R, B), voltage(B, _).
"""
)


class WholePercent(Inverter):
    def write(self, address, words):
        super().write(address, words)
        if not WITHOUT:
            self.registers[self.value] -= self.registers[self.value] % 100


class Tenths(Device):
    def write(self, address, words):
        super().write(address, words if WITHOUT else [round(words[0], -1)])


def story(poletop):
    c = Street(
        poletop,
        feeder=["id,controller", "f1,s1"],
        bus=["id,feeder,controller", "b1,f1,p1"],
        inverter=["id,bus,rated_kw", "i1,b1,5"],
        regulator=["id,bus", "r1,b1"],
    )
    inverter, regulator, wrong = WholePercent(701), Tenths({0: 12000}), []
    c.wire(
        "bus/b1",
        inverter.entry("i1", "b1"),
        mapped("r1", regulator.place, "[output.target]\naddress = 0\nscale = 0.01", "regulator"),
    )
    c.start(*c.controllers, "bus/b1")
    c.deploy(PROGRAM)
    needs(lambda: 2 <= inverter.limit_kw() < 2.02 and regulator.writes, "control")
    c.historian()
    held = set()
    for _ in range(200):
        held.add(inverter.limit_kw())
        sleep(0.1)
    shown = c.rows("limit")["i1"]
    print(
        f"for 20 s the inverter had {held} kW; watch: {shown}; the regulator got {len(regulator.writes)} writes",
        c.must("alarms"),
        c.must("why i1 --at '8s ago'"),
        sep="\n",
    )
    if shown[1] != "rule":
        wrong.append(f"an inverter that holds {held} kW of the 2.012 asked is shown as {shown}")
    if len(regulator.writes) > 1:
        wrong.append(
            f"one hold command of 122.37, which the regulator holds as {regulator.registers[0] / 100}, was written {len(regulator.writes)} times in 20 s"
        )
    return wrong


main(story)
