"""A co-operative's pilot, set up as the manual says, with the operators ann and bob."""

import signal
from collections.abc import Callable
from pathlib import Path
from time import sleep

from ..cluster import Cluster
from ..links import drop, heal
from ..modbus import Device
from ..story import Void, needs, write

OPERATORS = "--operator ann=operate --operator bob=operate"
RULES = """table feeder(id; controller)              at controller.
table bus(id; feeder, controller)         at controller.
table inverter(id; bus, rated_kw: number) at bus.
fact     tag(inverter)                    at inverter.
schedule envelope(inverter; kw: 0..1000)  at inverter optional.
input    voltage(bus; pu: 0.5..1.5)       at bus.
output   limit(inverter; kw: number)      at inverter take min.
failsafe limit(I, Rated / 4) if inverter(I, _, Rated).
peak(F, max V) if voltage(B, V), bus(B, F, _).
limit(I, Rated * clamp((1.06 - V) / 0.02, 0, 1)) if peak(F, V), bus(B, F, _), inverter(I, B, Rated).
limit(I, Kw) if envelope(I, Kw).
limit(I, 0)  if tag(I).
"""


class Unit(Device):
    """Register 0 is the limit in hundredths of a kW, and starts at full power. Register 1 is 1.000 pu."""

    def __init__(self) -> None:
        super().__init__({0: 800, 1: 1000})

    @property
    def kw(self) -> float:
        return self.registers[0] / 100


def _take_control(cluster: Cluster, inverters: int, seconds: float) -> None:
    cluster.must("deploy coop.rules --grid cluster/grid")
    needs(lambda: cluster.run("watch limit --once").said.count(" rule") == inverters, "control", seconds, 0.3)


def bench(
    poletop: str, trust_clock: bool = True, rules: str = RULES, pole: bool = False
) -> tuple[Cluster, dict[str, Unit]]:
    """Three keepers and two gateways. Inverters of 8 kW: i1 and i2 on bus b1 (feeder f1), i3 on b2 (f2)."""
    cluster, units = Cluster(poletop, poles=["p1"] * pole), {name: Unit() for name in ("b1", "b2", "i1", "i2", "i3")}
    meter, inverter = Path("meter.toml").resolve(), Path("inverter.toml").resolve()
    write(meter, "signs_of_life = []", "[input.voltage]", "pu = { address = 1, scale = 0.001 }")
    write(inverter, "[output.limit]", "address = 0", "scale = 0.01")
    write("coop.rules", rules)
    bus_of = {"i1": "b1", "i2": "b1", "i3": "b2"}
    buses = (f"b{n},f{n},{'p1' if pole else f's{n}'},{units[f'b{n}'].address},{meter}" for n in (1, 2))
    inverters = (f"{it},{bus},8,{units[it].address},{inverter}" for it, bus in bus_of.items())
    cluster.init(
        OPERATORS,
        feeder=["id,controller", "f1,s1", "f2,s2"],
        bus=["id,feeder,controller,modbus,modbus_map", *buses],
        inverter=["id,bus,rated_kw,modbus,modbus_map", *inverters],
    )
    for gateway in "bus/b1", "bus/b2":
        cluster.configure(gateway, trust_clock=trust_clock)
    cluster.start(*cluster.controllers, "bus/b1", "bus/b2")
    _take_control(cluster, 3, 30)
    needs(lambda: all(units[it].kw == 8 for it in bus_of), "full power")
    return cluster, units


def plant(poletop: str, buses_per_pole: int) -> Cluster:
    """Three keepers, two poles and `poletop plant`. One feeder, with inverters pv1 and pv2 of 8 kW."""
    cluster, count = Cluster(poletop, ("s1a", "s1b", "s1c")), 2 * buses_per_pole
    cluster.areas = dict.fromkeys(cluster.controllers, "s1")
    write("coop.rules", RULES)
    write("plant.toml", 'grid = "grid"', 'program = "coop.rules"', "seconds = 3600", "sun = 1.0")
    cluster.init(
        OPERATORS,
        feeder=["id,controller,base_kv,source_pu", "f1,s1a,12.47,1.0"],
        bus=[
            "id,feeder,controller,load_kw,load_kvar",
            *(f"b{n},f1,p{1 + n // buses_per_pole},1,0" for n in range(count)),
        ],
        line=["from_bus,to_bus,r_ohm,x_ohm", *(f"b{n - 1},b{n},0.01,0.01" for n in range(1, count))],
        inverter=["id,bus,rated_kw", "pv1,b1,8", f"pv2,b{count - 1},8"],
    )
    cluster.start(*cluster.controllers)
    cluster.spawn("plant", "plant plant.toml")
    _take_control(cluster, 2, 45)
    return cluster


def lift_after_a_later_stop(poletop: str, lift: str, repeat: Callable[[str], str], is_settled: bool) -> str:
    """The leader is cut off as `lift` arrives. Gives what went wrong when it was repeated after a new stop.

    `repeat` makes the second command from what the first said. With `is_settled` it also runs before the new stop.
    """
    cluster, units = bench(poletop)
    cluster.must("stop --reason 'a storm'", "ann")
    leader = cluster.leader()
    port = cluster.addresses[leader].split(":")[1]
    drop(*(f"udp {way} {port}" for way in ("sport", "dport")))
    first = cluster.show(f"{lift} --timeout 1s", "ann")
    if first.returncode != 3:
        raise Void("the lift's outcome is known")
    again = repeat(first.said)
    cluster.send(signal.SIGSTOP, leader)
    cluster.await_leader()
    cluster.send(signal.SIGCONT, leader)
    heal()
    if is_settled:
        cluster.must(again, "ann")
    cluster.show("stop --reason 'a line is down'", "ann")
    needs(lambda: units["i1"].kw == 0, "the stop")
    cluster.show(again, "ann")
    sleep(3)
    stands = "a line is down" in cluster.show("overrides").said
    return "" if stands else f"the later stop is gone, and i1 has {units['i1'].kw} kW"
