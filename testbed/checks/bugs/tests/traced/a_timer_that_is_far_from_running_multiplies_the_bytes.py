"""Each charger of 24 is cut once its feeder's lowest voltage has been under 0.94 for 5 s. Voltages stay near 1.0, with a meter's usual noise.

Right: the timer, whose atom is never near holding, adds under 60% to a gateway's bytes.
Now: each answer has a moment for every change of any sibling's reading, though all say the same. With --without the meters have no noise.
"""
from common import SAG, Run, grid, verdict
from rig.story import WITHOUT

TIMER = SAG + "sagging(C) if fed(C, F, _), lowest(F, V), V < 0.94.\nallow(C, 3) if sagging(C) for 5 s.\n"
AT_ONCE = SAG + "allow(C, 3) if fed(C, F, _), lowest(F, V), V < 0.94.\n"
timed, plain = (Run(grid(1, 1, 24), rules, 20, [], devices={"measure_every_s": 1.0, "noise_pu": 0.0 if WITHOUT else 0.0003}).report["gateway_bytes_per_s"]["mean"]
                for rules in (TIMER, AT_ONCE))
verdict(timed > 1.6 * plain, f"a gateway costs {timed:.0f} B/s with the timer, and {plain:.0f} with none")
