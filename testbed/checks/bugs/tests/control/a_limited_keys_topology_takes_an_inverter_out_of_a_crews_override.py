"""A key that is limited to one program marks a `topology` view there, which puts a bus on another feeder. A crew's override on the
real feeder then leaves that bus's inverter at full power, and is called confirmed.

--without: the view is not marked.
"""

from rig.grids.shared import STEPPED, Shared, program
from rig.story import WITHOUT, main, until

MARKET = f"""failsafe limit(I, R) if inverter(I, _, R).
view on(bus, feeder){" topology" * (not WITHOUT)}.
on("b1", "f2") if bus("b1", _, _).
"""


def story(poletop):
    cluster = Shared(poletop, "--operator vpp=administer,program:market")
    cluster.add_program("volt", program("program volt.", STEPPED))
    cluster.await_limits(10, 10, 10)
    cluster.add_program("market", program("program market abstains.", MARKET), role="vpp")
    cluster.show("override work limit --at-most 0 --on feeder/f1 --reason crew")
    if not until(lambda: cluster.limits() == [0, 0, 10], 6):
        return f"under an override of 0 on f1, which has i0 and i1, the limits are {cluster.limits()}"
    return None


main(story)
