"""Two inverters of 5 kW give 0x7fff and 0xfffe for a `WMax` that they do not have. Register maps take both for "no value", but SunSpec takes
them for 33 and 66 kW, though the nameplate says 5. A cap of 2 kW should be written as 40%, and is written as 6% and 3%.

--without: they give 0xffff.
"""

from rig.grids.yard import CAPPED, Yard
from rig.story import WITHOUT, main, until
from rig.sunspec import SunSpec, older


def story(poletop):
    inverters = {"pv1": SunSpec(older()), "pv2": SunSpec(older())}
    for inverter, sign in zip(inverters.values(), (0x7FFF, 0xFFFE), strict=True):
        inverter[121, 0] = 0xFFFF if WITHOUT else sign
    yard = Yard(poletop, {name: it.entry(name, name) for name, it in inverters.items()}, CAPPED)
    for name in inverters:
        yard.must(f"put cap inverter={name} kw=2")
    if not until(lambda: all(it.percent() == 40 for it in inverters.values()), 12):
        return f"2 kW of 5 is written as {[it.percent() for it in inverters.values()]} percent"
    return None


main(story)
