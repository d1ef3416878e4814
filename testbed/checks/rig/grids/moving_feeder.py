"""A feeder that deploys give to one pole and then to another, while nothing fails."""

import time
from collections.abc import Iterator, Sequence

from ..story import background, longest_failsafe, needs, now, size
from .network import Network

PROGRAM = """table feeder(id; controller) at controller.
table bus(id; feeder, controller) at controller.
fact cap(feeder; kw: number) at feeder.
input voltage(bus; pu: number) at bus.
output limit(bus; kw: number) at bus take min.
failsafe limit(B, 1) if bus(B, _, _).
peak(F, max V) if voltage(B, V), bus(B, F, _).
limit(B, 10) if bus(B, F, _), peak(F, V), V < 1.05.
limit(B, Kw) if bus(B, F, _), peak(F, _), cap(F, Kw).
"""
MOVING = [f"f{n}" for n in range(4)]


def buses_with(pole: str) -> list[str]:
    return ["id,feeder,controller", "g0,g,p1", "h0,h,p2", *(f"{it},f,{pole}" for it in MOVING)]


def lapses_at_moves(poletop: str, poles: int, gaps: Sequence[float]) -> Iterator[str]:
    """There is a move for each gap, so many seconds after a fact for the feeder that the new pole has already."""
    controllers = dict.fromkeys(["s1", "s2", "s3"], "a,substation") | {f"p{n + 1}": "a,pole" for n in range(poles)}
    cluster = Network(poletop, controllers, "standard")
    buses, record = [f"bus/{it}" for it in ["g0", "h0", *MOVING]], cluster.record
    cluster.init(feeder=["id,controller", "f,s1", "g,s1", "h,s1"], bus=buses_with("p2"))
    cluster.start(*cluster.controllers, *buses)
    for bus in buses:
        cluster.equip(bus, [bus], {(bus, "voltage"): {"pu": 1.0}}.copy)
    cluster.deploy(PROGRAM)
    needs(lambda: all(record.computed(it) == 10 for it in buses), "control")
    time.sleep(5)
    for turn, gap in enumerate(gaps):
        pole, other = [("p1", "g"), ("p2", "h")][turn % 2]
        cluster.init(bus=buses_with(pole))
        began = now()
        background(cluster.must, f"put cap feeder={other} kw={20 + turn}")
        time.sleep(gap)
        cluster.must("deploy --grid cluster/grid --yes")
        time.sleep(4)
        if lost := sorted({it["device"] for it in record.writes if it["at"] > began and it["source"] != "rule"}):
            size(longest_failsafe(it for it in record.writes if it["at"] > began))
            yield f"as f went to {pole}, these failed safe: {', '.join(lost)}"
