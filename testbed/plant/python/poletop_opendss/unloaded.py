"""The open model with nothing drawn from it, and the balanced impedances that its own matrices stand for.

An impedance here is what would move a bus's voltage as much, as a share of itself, if it were a three-phase line at 1 kV.
It comes from the matrices that OpenDSS solves with, so no kind of line or transformer needs a formula of its own.
"""

from collections.abc import Iterable
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray
from opendssdirect import dss

from . import model

Complexes = NDArray[np.complex128]
# A bus, and one of its phases.
Node = tuple[str, int]

LEFT_OUT = ("load", "generator", "pvsystem", "storage", "isource", "indmach012")
# A bus has no path to earth if it resists that way this many times as much as between its phases.
UNEARTHED = 100
# A share of a branch's greatest admittance, which ties each of its nodes to earth so that a delta winding can be solved.
LEAK = 1e-10


@dataclass
class Bus:
    # Of each live phase, in kV to earth.
    voltages: dict[int, complex]
    # Line to line.
    base_kv: float

    @property
    def pu(self) -> float:
        """Three phases are measured from their own middle, since one of them may be earthed."""
        voltages = np.array(list(self.voltages.values()))
        middle = voltages.mean() if len(voltages) == 3 else 0
        return float(np.sqrt(np.mean(abs(voltages - middle) ** 2) * 3) / self.base_kv)

    def balanced(self, phases: list[int], ohms: Complexes) -> complex:
        """For a load that is spread evenly over these phases, between which the network has this matrix."""

        def of(pattern: Complexes) -> complex:
            return complex(pattern.conj() @ ohms @ pattern / np.vdot(pattern, pattern) ** 2)

        to_earth = np.array([self.voltages[phase] for phase in phases])
        between = to_earth - to_earth.mean()
        if len(phases) == 1 or not between.any():
            return of(to_earth)
        is_between = len(phases) == 3 or abs(of(to_earth)) > UNEARTHED * abs(of(between))
        return of(between if is_between else to_earth)


def unload() -> None:
    """Switches off all that draws or gives power, and puts every tap in its middle. Load the model again afterwards."""
    dss.Text.Command("set controlmode=off")
    for kind in LEFT_OUT:
        dss.Text.Command(f"batchedit {kind}..* enabled=no")
    for _ in model.each(dss.Transformers):
        for winding in range(1, dss.Transformers.NumWindings() + 1):
            dss.Transformers.Wdg(winding)
            dss.Transformers.Tap(1.0)
    shunts = [dss.CktElement.Name() for _ in model.each(dss.Capacitors) if len(set(model.buses_of_element())) == 1]
    switch_off([*shunts, *(f"vsource.{name}" for name in dss.Vsources.AllNames()[1:])])


def switch_off(elements: Iterable[str]) -> None:
    for name in elements:
        dss.Circuit.Disable(name)
    model.solve()


def bus(name: str) -> Bus:
    base_kv = model.base_kv(name)
    voltages = zip(dss.Bus.Nodes(), np.array(dss.Bus.Voltages()).view(complex) / 1000, strict=True)
    live = {node: kv for node, kv in voltages if abs(kv) > model.DEAD_PU * base_kv}
    return Bus({node: complex(kv) for node, kv in live.items() if node in model.PHASE_NODES}, base_kv)


def nodes_by_number() -> list[Node]:
    """Earth is the first. An element's own list of buses would not do: an autotransformer's windings share a node."""
    names = (name.lower().rsplit(".", 1) for name in dss.Circuit.YNodeOrder())
    return [("", 0), *((bus, int(phase)) for bus, phase in names)]


def across(elements: list[str], all_nodes: list[Node], parent: str, child: str, at: Bus) -> complex:
    """Of the elements between two buses, as the child sees them while the parent is held still.

    Neutrals are taken to be earthed, and a winding at a third bus to be unloaded.
    """
    place: dict[Node, int] = {}
    parts = []
    for name in elements:
        dss.Circuit.SetActiveElement(name)
        nodes = [all_nodes[number] for number in dss.CktElement.NodeRef()]
        free = [at for at, (bus, phase) in enumerate(nodes) if bus != parent and phase in model.PHASE_NODES]
        siemens = np.array(dss.CktElement.YPrim()).view(complex).reshape(len(nodes), len(nodes))
        parts.append(([place.setdefault(nodes[at], len(place)) for at in free], siemens[np.ix_(free, free)]))
    total: Complexes = np.zeros((len(place), len(place)), complex)
    for places, part in parts:
        np.add.at(total, np.ix_(places, places), part)
    leak = LEAK * abs(total).max(initial=0)
    phases = [
        phase for phase in at.voltages if (child, phase) in place and abs(total[(place[child, phase],) * 2]) > leak
    ]
    if not phases:
        raise model.Refusal(f"bus {child} gets no voltage through {', '.join(elements)}: check the phases of each")
    ohms = np.linalg.inv(total + leak * np.eye(len(place)))
    places = [place[child, phase] for phase in phases]
    return at.balanced(phases, ohms[np.ix_(places, places)])


def behind(name: str, at: Bus) -> complex:
    """Of all the network between a bus and the ideal source, by OpenDSS's own solution."""
    dss.Circuit.SetActiveBus(name)
    dss.Bus.ZscRefresh()
    nodes = dss.Bus.Nodes()
    ohms = np.array(dss.Bus.ZscMatrix()).view(complex).reshape(len(nodes), len(nodes))
    places = [nodes.index(phase) for phase in at.voltages]
    return at.balanced(list(at.voltages), ohms[np.ix_(places, places)])
