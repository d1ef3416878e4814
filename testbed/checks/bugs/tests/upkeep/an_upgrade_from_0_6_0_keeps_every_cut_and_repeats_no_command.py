"""A running grid of d9c0dde5 is upgraded by the changelog's steps, under a stop, an override, a schedule, a tripped latch, an ended timer
and a standing command. No write may lift a cut, the switch is not operated again, and the keepers still have all that was saved.
"""

from time import sleep, time

from rig.cluster import Cluster
from rig.equipment import Client
from rig.grids.capped import trust_clocks
from rig.modbus import Device, mapped
from rig.story import earlier_build, main, needs, now, stamp, write

PROGRAM = """table bus(id; controller) at controller.
table inverter(id; bus) at bus.
table switch(id; bus) at bus.
input voltage(bus; pu: number) at bus.
schedule envelope(inverter; kw: 0..100) at inverter optional.
state trip(inverter; x: 0..1 starts 0) at inverter kept.
output limit(inverter; kw: number) at inverter take min.
output cap(inverter; kw: number) at inverter take min stop none.
output close(switch; on: 0..1) at switch hold.
failsafe limit(I, 4) if inverter(I, _).
failsafe cap(I, 4) if inverter(I, _).
hot(I) if inverter(I, B), voltage(B, V), V > 1.1.
next trip(I, 1) if inverter(I, B), voltage(B, V), V < 0.9.
limit(I, 5) if inverter(I, B), voltage(B, _).
cap(I, 5) if inverter(I, B), voltage(B, _).
cap(I, 0) if hot(I) for 10 s.
cap(I, 1) if trip(I, 1).
cap(I, Kw) if envelope(I, Kw).
close(S, 1) if switch(S, B), voltage(B, V), V > 1.1.
"""
# Each inverter's bus and its `cap`, which a stop leaves running.
CUTS = {"timed": ("a", 0), "latched": ("b", 1), "overridden": ("c", 2), "scheduled": ("c", 3), "free": ("c", 5)}
GATEWAYS = ("bus/a", "bus/b", "bus/c")


def story(poletop):
    cluster, switch = Cluster(earlier_build(), poles=["p1", "p2"]), Device()
    inverters = ["id,bus", *(f"{name},{bus}" for name, (bus, _) in CUTS.items())]
    cluster.init(bus=["id,controller", "a,p1", "b,p1", "c,p2"], inverter=inverters, switch=["id,bus", "w,a"])
    cluster.wire("bus/a", mapped("w", switch.place, "output.close = { address = 0, read_back = false }", "switch"))
    trust_clocks(cluster, *GATEWAYS)
    cluster.start(*cluster.controllers, *GATEWAYS)
    volts, clients = {"a": {"pu": 1.2}, "b": {"pu": 0.8}, "c": {"pu": 1.0}}, {}
    for bus, reading in volts.items():
        devices = [f"inverter/{name}" for name, (its, _) in CUTS.items() if its == bus]
        clients |= dict.fromkeys(devices, Client(cluster, f"bus/{bus}", {(f"bus/{bus}", "voltage"): reading}, devices))
    caps = {f"inverter/{name}": cap for name, (_, cap) in CUTS.items()}

    def are_in_force(limit):
        return all(it.computed(at, "cap") == caps[at] and it.value(at) == limit for at, it in clients.items())

    cluster.deploy(PROGRAM)
    needs(lambda: clients["inverter/latched"].computed("inverter/latched", "cap") == 1, "the trip")
    volts["b"]["pu"] = 1.0
    cluster.must("override crew cap --at-most 2 --on inverter/overridden --reason work")
    write("rows.csv", "inverter,from,until,kw", f"scheduled,{stamp(time() - 60)},{stamp(time() + 3600)},3")
    cluster.must("schedule envelope --from rows.csv --yes")
    cluster.show("stop --reason order")
    needs(lambda: are_in_force(0) and switch.written(0), "every cut, and the command")
    sleep(3)

    since = now()
    cluster.stop(*GATEWAYS)
    cluster.poletop, cluster.edge = poletop, f"{poletop}-edge"
    for controller in cluster.controllers:
        cluster.stop(controller)
        cluster.start(controller)
    cluster.await_leader()
    started = now()
    cluster.start(*GATEWAYS)
    needs(lambda: all(it.last(at, "cap")["at"] > started for at, it in clients.items()), "the upgraded gateways")
    needs(lambda: are_in_force(0), "control after the upgrade")
    sleep(12)
    lifted = now()
    cluster.must("lift stop")
    needs(lambda: are_in_force(5), "the lift of the stop, and of nothing else")

    for device, client in clients.items():
        for output, most, until in [("limit", 0, lifted), ("cap", caps[device], now())]:
            writes = [it for it in client.of(device, output) if since < it["at"] < until and it["value"] > most]
            if found := [(it["value"], it["source"], round(it["at"] - started, 2)) for it in writes]:
                yield f"{output} of {device} was at most {most}, and was written {found}"
    if (count := len(switch.written(0))) > 1:
        yield f"the switch was operated {count} times"
    cluster.must("lift crew")
    needs(lambda: clients["inverter/overridden"].computed("inverter/overridden", "cap") == 5, "the override's lift")


main(story)
