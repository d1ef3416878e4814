"""A Modbus master sends floats with the low word first, and its caps are refused. One that is typed beyond the point's range
is then saved as another number. That counts as proof of the master's order, so the next is saved wrongly too.

`--without` sends only the cap that is within the range.
"""

import struct

from rig.cluster import Cluster
from rig.grids.capped import capped
from rig.modbus import ModbusMaster
from rig.story import WITHOUT, main

POINTS = """[modbus]
listen = "127.0.0.1:5020"
[[command]]
name = "cap"
fact = "cap"
row = { inverter = "i1" }
column = "kw"
range = [0, 100]
modbus = 0
"""


def low_word_first(value):
    packed = struct.pack(">f", value)
    return packed[2:] + packed[:2]


def misread(hundredths):
    """The first of these that spells a number in the range."""
    return next(it / 100 for it in hundredths if 1 < struct.unpack(">f", low_word_first(it / 100))[0] < 100)


def story(poletop):
    cluster = Cluster(poletop)
    cluster.init(bus=["id,controller", "a,p1"], inverter=["id,bus", "i1,a"])
    cluster.start(*cluster.controllers)
    cluster.deploy(capped(failsafe_kw=0))
    cluster.scada(POINTS)
    master = ModbusMaster()
    for kw in [misread(range(10_001, 99_999)), misread(range(1, 10_000))][WITHOUT:]:
        if master._call(struct.pack(">BHHB", 16, 0, 2, 4) + low_word_first(kw))[0] == 16:
            yield f"{kw} kW is confirmed, as: {cluster.history()[-1]['what']}"


main(story)
