"""Opens an OpenDSS model. The engine holds one at a time, and has an active element that calls refer to."""

import tempfile

from opendssdirect import DSSException, dss

PHASE_NODES = (1, 2, 3)
DEAD_PU = 1e-4
BELIEVABLE_PU = (0.75, 1.25)
# The ideal source behind the impedance of the model's own. It is the root of an imported feeder.
INFINITE_BUS = "infinite_bus"
# A model's own Show and Export commands write here, not beside it.
_scratch = tempfile.TemporaryDirectory(prefix="poletop-opendss-")


class Refusal(Exception):
    """Something for the user to put right."""


def load(master):
    dss.Basic.AllowEditor(False)
    dss.Basic.AllowForms(False)
    dss.Basic.AllowChangeDir(False)
    dss.Basic.DataPath(_scratch.name)
    try:
        dss.Text.Command("clear")
        dss.Text.Command(f'redirect "{master}"')
        dss.Text.Command("set mode=snapshot maxiterations=100 maxcontroliter=100")
    except DSSException as error:
        raise Refusal(f"OpenDSS cannot read {master}: {error.args[-1]}") from None
    solve()


def solve():
    try:
        dss.Solution.Solve()
    except DSSException as error:
        raise Refusal(f"OpenDSS cannot solve the model: {error.args[-1]}") from None
    if not dss.Solution.Converged():
        raise Refusal("OpenDSS's power flow does not converge")


def each(kind):
    """Makes each enabled element of a kind, such as `dss.Loads`, the active one in turn."""
    more = kind.First()
    while more:
        yield
        more = kind.Next()


def bus_of(terminal):
    """`X1.2` is node 2 of the bus `x1`."""
    return terminal.split(".")[0].lower()


def buses_of_element():
    """At each terminal of the active one."""
    return [bus_of(terminal) for terminal in dss.CktElement.BusNames()]


def base_kv(bus):
    """Line to line."""
    dss.Circuit.SetActiveBus(bus)
    if dss.Bus.kVBase() == 0:
        raise Refusal(
            f"bus {bus} has no base voltage: end the model with `Set VoltageBases=[...]` and `CalcVoltageBases`"
        )
    # OpenDSS gives each bus the nearest base that is listed, however far off that is. A dead bus cannot be judged.
    # One phase of a delta may be far from earth, so the phase that is nearest its base is judged.
    live = [pu for pu in phase_voltages(bus).values() if pu > DEAD_PU]
    base, pu = dss.Bus.kVBase() * 3**0.5, min(live, key=lambda pu: abs(pu - 1), default=0)
    if pu > DEAD_PU and not BELIEVABLE_PU[0] < pu < BELIEVABLE_PU[1]:
        raise Refusal(
            f"bus {bus} is at {pu:.2f} times its base of {base:.4g} kV: add its own level to `Set VoltageBases=[...]`"
        )
    return base


def coordinates(bus):
    """`None` if the model gives it none."""
    dss.Circuit.SetActiveBus(bus)
    return (dss.Bus.X(), dss.Bus.Y()) if dss.Bus.Coorddefined() else None


def phase_voltages(bus):
    """Per unit, by node."""
    dss.Circuit.SetActiveBus(bus)
    return {node: pu for node, pu in zip(dss.Bus.Nodes(), dss.Bus.puVmagAngle()[::2]) if node in PHASE_NODES}
