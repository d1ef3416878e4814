"""Reduces the open model to a balanced radial network.

Each branch becomes the impedance that would move the voltage as much, per unit, for the same total power, if it were a
three-phase line at 1 kV. So a single-phase line counts three times, and parallel phases add as admittances.
"""

from collections import Counter, defaultdict, deque
from dataclasses import dataclass, field

import numpy as np
from opendssdirect import dss

from . import model


@dataclass
class Branch:
    """All the elements between two buses."""

    names: list = field(default_factory=list)
    admittance: complex = 0

    def is_transformer(self):
        return all(name.startswith("transformer.") for name in self.names)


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

    @property
    def buses(self):
        return [self.head, *self.lines]


def reduce(loaded_buses):
    branches = _branches()
    dss.Vsources.First()
    source = model.bus_of(dss.CktElement.BusNames()[0])
    upstream = complex(*(float(dss.Properties.Value(part)) for part in ("r1", "x1"))) / dss.Vsources.BasekV() ** 2
    children, loops = _span(source, branches)
    reached = {source}.union(*children.values())

    # The substation's transformer and regulator hold the head's voltage, and add to the source's impedance.
    head = source
    while len(children[head]) == 1 and head not in loaded_buses and branches[head][children[head][0]].is_transformer():
        upstream += 1 / branches[head][children[head][0]].admittance
        head = children[head][0]
    if not children[head]:
        raise model.Refusal("the model has no lines beyond its source")

    base_kv = model.base_kv(head)
    lines, waiting = {}, [(head, child) for child in children[head]]
    while waiting:
        parent, bus = waiting.pop()
        lines[bus] = (parent, base_kv**2 / branches[parent][bus].admittance)
        waiting.extend((bus, child) for child in children[bus])
    islanded = sorted(set(dss.Circuit.AllBusNames()) - reached)
    return Network(head, base_kv, upstream * base_kv**2, lines, loops, islanded)


def _span(source, branches):
    """Breadth first, so that a loop is opened at its far side."""
    children, parents, loops = defaultdict(list), {source: None}, set()
    waiting = deque([source])
    while waiting:
        bus = waiting.popleft()
        for other, branch in branches[bus].items():
            if other not in parents:
                parents[other] = bus
                children[bus].append(other)
                waiting.append(other)
            elif other != parents[bus]:
                loops.update(branch.names)
    return children, sorted(loops)


def _branches():
    """By bus and then neighbour."""
    branches = defaultdict(dict)
    for _ in model.each(dss.PDElements):
        name = dss.CktElement.Name().lower()
        buses = [model.bus_of(terminal) for terminal in dss.CktElement.BusNames()]
        if len(set(buses)) == 1 or _is_open(len(buses)):
            continue
        impedances = _transformer(name, buses) if name.startswith("transformer.") else _line(buses)
        for far, impedance in impedances.items():
            branch = branches[far][buses[0]] = branches[buses[0]].setdefault(far, Branch())
            branch.names.append(name)
            branch.admittance += 1 / impedance
    return branches


def _is_open(terminals):
    phases = range(1, dss.CktElement.NumPhases() + 1)
    return any(all(dss.CktElement.IsOpen(end, phase) for phase in phases) for end in range(1, terminals + 1))


def _line(buses):
    """Or a switch, or a reactor. Its admittance matrix is in siemens however its length and code were given."""
    wires = dss.CktElement.NumConductors()
    live = [wire for wire, node in enumerate(dss.CktElement.NodeOrder()[:wires]) if node in model.PHASE_NODES]
    if not live:
        return {}
    admittances = np.array(dss.CktElement.YPrim()).view(complex).reshape(2 * wires, 2 * wires)
    ohms = np.linalg.inv(-admittances[:wires, wires:][np.ix_(live, live)])
    phases = len(live)
    mutual = (ohms.sum() - ohms.trace()) / max(phases * (phases - 1), 1)
    return {buses[1]: complex(ohms.trace() / phases - mutual) * 3 / phases / model.base_kv(buses[0]) ** 2}


def _transformer(name, buses):
    transformer = dss.Transformers
    transformer.Name(name.split(".", 1)[1])
    resistances = []
    for winding in range(len(buses), 0, -1):
        transformer.Wdg(winding)
        resistances.insert(0, transformer.R())
    reactances = [transformer.Xhl(), transformer.Xht()]
    percent = {bus: complex(resistances[0] + r, x) for bus, r, x in zip(buses[1:], resistances[1:], reactances)}
    if Counter(buses)[buses[1]] == 2:
        # Centre-tapped: each half carries half of the power.
        percent[buses[1]] = complex(
            resistances[0] + sum(resistances[1:]) / 4, sum(reactances) / 2 - transformer.Xlt() / 4
        )
    return {bus: value / 100 / (transformer.kVA() / 1000) for bus, value in percent.items()}
