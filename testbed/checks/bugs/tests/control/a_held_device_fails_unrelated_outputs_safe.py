"""b0 dies, and its inverter is moved to b1, where it waits to be released. `q` reads no state, and fails safe at every gateway.

--without: the inverter is not moved.
"""


from rig.grids.latches import ANY_LATCH_CUTS_ALL, held_device
from rig.story import WITHOUT, main

PROGRAM = ANY_LATCH_CUTS_ALL
PROGRAM += """output q(inverter; kvar: number) at inverter take min.
failsafe q(I, 1) if inverter(I, _).
q(I, 5) if inverter(I, _).
q(I, 2) if inverter(I, _), voltage(_, V), V > 1.05.
"""


def story(poletop):
    cluster = held_device(poletop, PROGRAM, is_moved=not WITHOUT)
    record = cluster.record
    if record.computed("inverter/i2", "q") != 5:
        yield f"q of i2 is {record.state('inverter/i2', 'q')}"


main(story)
