"""Holds a reduced network against OpenDSS's own solution of the whole, and refuses one that differs."""

from . import model, unloaded

# Each takes a solution for every phase.
MOST_BUSES = 400
# How many times the grid's impedance OpenDSS's may be, at a bus that has three phases all the way from the source.
BALANCED = (0.9, 1.1)
# At any other bus. A load on one phase moves that phase by more than the mean of the three, which is all that a grid has.
UNBALANCED = (0.7, 15.0)
# In ohms at the bus's own voltage. Less is the rounding of an ideal source and a few switches.
NEGLIGIBLE = 0.01


def check(buses: dict[str, unloaded.Bus], steps: dict[str, tuple[str | None, complex]]) -> None:
    """`steps` has each bus after its parent, with the impedance between them. The source's bus has no parent."""
    total: dict[str | None, complex] = {None: 0}
    is_balanced: dict[str | None, bool] = {None: True}
    for bus, (parent, impedance) in steps.items():
        total[bus] = total[parent] + impedance
        is_balanced[bus] = is_balanced[parent] and len(buses[bus].voltages) == 3
    # A mistake shows at every bus beyond it, so the ends matter most.
    parents = {parent for parent, _ in steps.values()}
    ends = [bus for bus in steps if bus not in parents]
    balanced = [bus for bus in steps if is_balanced[bus]]
    for bus in [*_some(balanced), *_some(ends)]:
        solved, reduced = (value * buses[bus].base_kv ** 2 for value in (unloaded.behind(bus, buses[bus]), total[bus]))
        least, most = BALANCED if is_balanced[bus] else UNBALANCED
        slack = NEGLIGIBLE * min(buses[bus].base_kv, 1) ** 2
        if not least * abs(reduced) - slack <= abs(solved) <= most * abs(reduced) + slack:
            raise model.Refusal(
                f"the model cannot be made a balanced radial feeder: OpenDSS finds {abs(solved):.4g} ohms behind "
                f"bus {bus}, and the grid would have {abs(reduced):.4g}; look at the elements on the way to it"
            )


def _some(buses: list[str]) -> list[str]:
    return buses[:: 1 + 2 * len(buses) // MOST_BUSES]
