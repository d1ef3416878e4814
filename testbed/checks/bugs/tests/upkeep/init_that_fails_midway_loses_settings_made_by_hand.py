"""`init` moves a device to another gateway, but stops at a mistake in a third gateway's file. Run again once that is
mended, it succeeds, and the device's hand-made settings are gone.

`--without` leaves out the mistake.
"""

import os

from rig.cluster import Cluster
from rig.story import WITHOUT, Void, main

BUSES = [f"b{n:02}" for n in range(40)]


def story(poletop):
    os.environ["RAYON_NUM_THREADS"] = "1"  # only so that the folders are written in one order
    cluster = Cluster(poletop)

    def inverters(bus):
        return ["id,bus,sunspec", f"i7,{bus},127.0.0.1:5020"]

    cluster.init(bus=["id,controller", *(f"{bus},p1" for bus in BUSES)], inverter=inverters("b00"))
    old, other, new = (cluster.folder(f"bus/{bus}") / "gateway.toml" for bus in ("b00", "b01", "b39"))
    old.write_text(old.read_text() + "unit = 126\nnominal_v = 240.0\nwrite_gap_ms = 500\n")
    sound = other.read_text()
    if not WITHOUT:
        other.write_text('time_zon = "UTC"\n' + sound)
        try:
            cluster.init(inverter=inverters("b39"))
        except Void as why:
            print(why)
        other.write_text('time_zone = "UTC"\n' + sound)
    cluster.init(inverter=inverters("b39"))
    entry = new.read_text().split("[[sunspec]]")[1]
    print(f"the new gateway's entry:{entry}")
    if "unit = 126" not in entry + old.read_text():
        yield "`init` exits with 0, and neither gateway's file has the unit, nominal_v and write_gap_ms that were set by hand"


main(story)
