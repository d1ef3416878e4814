"""Every packet of over 576 bytes vanishes, with no ICMP. The keepers never choose a leader, no command is answered, and no gateway
gets its assignment.

--without: no packet is dropped.
"""

import subprocess

from rig.cluster import Cluster
from rig.equipment import ReadBack
from rig.grids.capped import capped
from rig.story import WITHOUT, Void, main, until

INVERTERS = [f"i{n}" for n in range(100)]
BLACK_HOLE = "table ip narrow { chain in { type filter hook input priority 0; ip length > 576 drop; }; }"


def story(poletop: str) -> str | None:
    if not WITHOUT:
        # Or the loopback would carry many short segments of TCP as one long packet.
        subprocess.run(["ip", "link", "set", "lo", "gso_max_segs", "1"], check=True)
        subprocess.run(["nft", BLACK_HOLE], check=True)
    cluster = Cluster(poletop)
    cluster.init(bus=["id,controller", "a,p1"], inverter=["id,bus", *(f"{it},a" for it in INVERTERS)])
    cluster.start(*cluster.controllers, "bus/a")
    devices = [f"inverter/{it}" for it in INVERTERS]
    a = ReadBack(cluster, "bus/a", devices, lambda: {(it, "power"): {"kw": 3} for it in devices})
    try:
        cluster.deploy(capped(failsafe_kw=0))
    except Void as error:
        return str(error)
    if not until(lambda: all(a.computed(f"inverter/{it}") == 100 for it in INVERTERS), 15):
        return "not every inverter is controlled"
    a.clear()
    put = cluster.show("put cap inverter=i7 kw=7 --wait")
    if put.returncode or a.computed("inverter/i7") != 7:
        return "a fact does not come into force"
    lapsed = [it for it in INVERTERS if any(write["source"] != "rule" for write in a.of(f"inverter/{it}"))]
    return f"{len(lapsed)} inverters failed safe" if lapsed else None


main(story)
