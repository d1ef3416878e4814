"""Reduces the open model to a balanced radial network.

Each branch becomes the impedance that would move the voltage as much, per unit, for the same total power, if it were a
three-phase line. So a single-phase line counts three times, and parallel phases add as admittances.
"""

from collections import defaultdict, deque
from dataclasses import dataclass
from itertools import combinations
from math import isclose

from opendssdirect import dss

from . import crosscheck, model, unloaded

# Below this a network is a secondary.
LEAST_PRIMARY_KV = 1.0
# Above this it is transmission, which has no rooftops.
MOST_PRIMARY_KV = 40.0
# A transformer whose ratio is further than this from that of its buses' bases is reported.
OFF_RATIO = 0.01


@dataclass
class Network:
    head: str
    base_kv: float
    # Of the source and the substation, in ohms at `base_kv`.
    source_ohms: complex
    # By bus, depth first from the head: its parent, and the ohms to it at `base_kv`.
    lines: dict
    # Each element that was opened to break a loop.
    loops: list
    islanded: list
    # The transformers beyond the head whose windings are not in the ratio of their buses' bases.
    off_ratio: list

    @property
    def buses(self):
        return [self.head, *self.lines]


def reduce(loaded_buses):
    """It spoils the open model, so load that again afterwards."""
    branches = _branches()
    dss.Vsources.First()
    source = model.buses_of_element()[0]
    source_ohms = complex(*(float(dss.Properties.Value(part)) for part in ("r1", "x1"))) * 3 / dss.Vsources.Phases()
    parents, children, loops = _span(source, branches)
    islanded = sorted(set(dss.Circuit.AllBusNames()) - set(parents))

    unloaded.unload()
    unloaded.switch_off(loops)
    buses = {bus: unloaded.bus(bus) for bus in parents}
    # A bus on a phase that its line does not have is as cut off as one behind an open switch.
    for bus, parent in list(parents.items()):
        if not buses[bus].voltages or (parent and parent not in parents):
            islanded.append(bus)
            children[parents.pop(bus)].remove(bus)
    steps = {source: (None, source_ohms / (buses[source].pu * buses[source].base_kv) ** 2)}
    nodes = unloaded.nodes_by_number()
    for bus, parent in list(parents.items())[1:]:
        steps[bus] = (parent, unloaded.across(branches[parent][bus], nodes, parent, bus, buses[bus]))
    crosscheck.check(buses, steps)

    def ohms(bus):
        parent, impedance = steps[bus]
        return impedance * buses[bus].pu * buses[parent or bus].pu * base_kv**2

    substation = _substation(_trunk(source, parents, children, loaded_buses), branches, buses)
    head, base_kv = substation[-1], buses[substation[-1]].base_kv
    if not children[head]:
        raise model.Refusal("the model has no lines beyond its source")
    lines, waiting = {}, list(children[head])
    while waiting:
        bus = waiting.pop()
        lines[bus] = (parents[bus], ohms(bus))
        waiting.extend(children[bus])
    off_ratio = [
        name.split(".", 1)[1]
        for bus, (parent, _) in lines.items()
        for name in filter(_is_transformer, branches[parent][bus])
        if not isclose(buses[bus].pu, buses[parent].pu, rel_tol=OFF_RATIO)
    ]
    return Network(head, base_kv, sum(map(ohms, substation)), lines, loops, sorted(islanded), off_ratio)


def _trunk(source, parents, children, loaded_buses):
    """The buses that all power passes through, from the source to the first load or fork. A dead end is no fork."""
    feeding = set()
    for bus in loaded_buses & parents.keys():
        while bus and bus not in feeding:
            feeding.add(bus)
            bus = parents[bus]
    trunk = [source]
    while trunk[-1] not in loaded_buses:
        onward = [child for child in children[trunk[-1]] if child in feeding or not feeding]
        if len(onward) != 1:
            break
        trunk += onward
    return trunk


def _substation(trunk, branches, buses):
    """The trunk as far as its last step to another voltage, and the regulators straight after that.

    A step down to a secondary counts only if no line comes before it. Otherwise it is a customer's transformer.
    """
    head, has_line = 0, False
    for at, (parent, bus) in enumerate(zip(trunk, trunk[1:]), 1):
        names, kv = branches[parent][bus], buses[bus].base_kv
        is_step = not isclose(kv, buses[parent].base_kv, rel_tol=0.1) and (kv >= LEAST_PRIMARY_KV or not has_line)
        if all(map(_is_transformer, names)) and (is_step or head == at - 1):
            head = at
        has_line |= any(map(_is_line, names))
    return trunk[: head + 1]


def _is_transformer(name):
    return name.startswith(("transformer.", "autotrans."))


def _is_line(name):
    if not name.startswith("line."):
        return False
    dss.Lines.Name(name.split(".", 1)[1])
    return not dss.Lines.IsSwitch()


def _span(source, branches):
    """Breadth first, so that a loop is opened at its far side."""
    children, parents, used = defaultdict(list), {source: None}, set()
    waiting = deque([source])
    while waiting:
        bus = waiting.popleft()
        for other, names in branches[bus].items():
            if other not in parents:
                parents[other] = bus
                children[bus].append(other)
                waiting.append(other)
                used.update(names)
    reached = {name for bus in parents for names in branches[bus].values() for name in names}
    return parents, children, sorted(reached - used)


def _branches():
    """By bus and then neighbour, the names of the elements between them."""
    branches = defaultdict(dict)
    for _ in model.each(dss.PDElements):
        buses = model.buses_of_element()
        closed = [bus for end, bus in enumerate(buses, 1) if not _is_open(end)]
        for near, far in combinations(dict.fromkeys(closed), 2):
            branches[far][near] = branches[near].setdefault(far, [])
            branches[far][near].append(dss.CktElement.Name().lower())
    return branches


def _is_open(end):
    return all(dss.CktElement.IsOpen(end, phase) for phase in range(1, dss.CktElement.NumPhases() + 1))
