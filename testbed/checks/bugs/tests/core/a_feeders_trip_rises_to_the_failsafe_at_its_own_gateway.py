"""A `kept` latch of a feeder's first bus has tripped, and holds the inverter on the next bus at 0. Both buses are at one gateway.
Its hosts are paused.

Right: a fault lifts no trip. Wrong: the cut is leased, and the inverter rises to its fail-safe of 1 kW.

--without: the latch is that of the inverter's own bus.
"""

from time import sleep

from common import I0, TABLES, told
from rig.cluster import Cluster
from rig.equipment import Client
from rig.story import WITHOUT, main, needs, now, until

RULES = f"""state trip(bus; x: 0..1 starts 0) at bus kept.
next trip(B, 1) if voltage(B, V), V > 1.1.
limit(I, 10) if inverter(I, _).
limit(I, 0) if {"inverter(I, B), trip(B, 1)" if WITHOUT else 'inverter(I, _), trip("head", 1)'}.
"""


def story(poletop):
    cluster = Cluster(poletop, poles=[])
    cluster.init(bus=["id,controller,gateway", "head,s1,yard", "next,s1,yard"], inverter=["id,bus,gateway", "i0,next,yard"])
    # The rig knows a gateway by the slash in its name.
    gateway = "./yard"
    cluster.start(*cluster.controllers, gateway)
    site = Client(cluster, gateway, {(f"bus/{it}", "voltage"): {"pu": 1.15} for it in ("head", "next")}, [I0])
    cluster.deploy(TABLES + RULES)
    needs(lambda: site.computed(I0) == 0, "the trip")
    sleep(2)
    paused = now()
    cluster.pause(*cluster.controllers)
    if until(lambda: site.held(I0), 6):
        return f"nothing has reset the latch, and i0 was written (s, kW, source, revision): {told(site, I0, 'limit', paused)}"


main(story)
