"""A view merges a fact with a sensor, and a rule that reads it faults for one row of the fact. Under the earlier release that
fails one inverter safe, as the manual says. After the upgrade the keepers cannot compile the program, so other facts are
refused and nothing can be watched. The earlier release is a79917ef.

With --without, the row makes no fault.
"""

from rig.grids.town import HEAD, Town
from rig.story import WITHOUT, earlier_build, main, needs

PROGRAM = f"""{HEAD}fact order(inverter; kvar: number) at inverter.
vars(I, Q) if order(I, Q).
vars(I, 10 * (V - 1)) if inverter(I, B, _), voltage(B, V), not order(I, _).
limit(I, sqrt(R * R - Q * Q)) if vars(I, Q), inverter(I, _, R).
"""


def story(poletop):
    c = Town(earlier_build(), PROGRAM).up()
    c.must(f"put order inverter=i1 kvar={3 if WITHOUT else 6}")
    needs(lambda: c.value("i1") == (4 if WITHOUT else 1.5) and c.record.computed("inverter/i6") == 5, "the fact")

    c.stop(*c.gateways)
    c.stop(*c.controllers)
    needs(lambda: c.record.computed("inverter/i6") is None, "the fail-safe")
    c.poletop = poletop
    c.start(*c.controllers)
    c.leader()
    c.start(*c.gateways)
    needs(lambda: c.record.computed("inverter/i6") == 5, "control")
    for line in "put order inverter=i2 kvar=3", "watch limit --once":
        if c.show(line).returncode:
            yield f"after the upgrade, `{line}` fails"


main(story)
