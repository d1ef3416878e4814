"""The manual's ramp runs, with a faster rate. Half way up, its required voltage sensor goes silent. The limit should be at its fail-safe
within 4 s. It stays where the ramp stopped, with the source `rule`, and nothing watches the voltage.

--without: the limit's rule reads the voltage as well.
"""

from time import sleep

from rig.grids.three_buses import ThreeBuses
from rig.story import WITHOUT, main, needs, until

PROGRAM = f"""state ramp(inverter; x: 0..1 starts 0) at inverter kept.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 0.5) if inverter(I, _).
high(I) if inverter(I, B), voltage(B, V), V > 1.05.
rate ramp(I, 0.1) if inverter(I, _), not high(I).
next ramp(I, 0) if high(I).
limit(I, 5 * X) if ramp(I, X){", inverter(I, B), voltage(B, _)" * WITHOUT}.
"""


def story(poletop):
    cluster = ThreeBuses(poletop, PROGRAM, [1.0] * 3)
    needs(lambda: (cluster.record.computed("inverter/i0") or 0) >= 2, "the ramp")
    cluster.pu[0] = 0
    until(lambda: cluster.record.held("inverter/i0") == 0.5, 4)
    early = cluster.record.state("inverter/i0")
    sleep(6)
    late = cluster.record.state("inverter/i0")
    if early[0] != 0.5 or late[0] != 0.5:
        yield f"the fail-safe is 0.5 kW, and the limit is {early} after 4 s of silence and {late} after 10"
    elif "voltage" not in (why := cluster.must("why i0")):
        yield f"`why` does not name the sensor: {why}"


main(story)
