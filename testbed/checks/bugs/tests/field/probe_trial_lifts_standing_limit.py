"""`poletop probe --try-limit` leaves an inverter at 100% that was held to 60%, if it cannot tell whether the old limit
is in force.

That is so of an inverter whose WMaxLim_Ena always reads 0, though its WMaxLimPct shows the 60%, and of one whose
WMaxLimPct is write-only. docs/drivers.md lists both as devices that need no setting. With the second, the probe
exits with 0. A limit that an installer has set for a connection agreement is thus lifted.

It should put back the value that it read, or refuse the trial if it cannot read one.
"""

from rig.cluster import Cluster
from rig.story import WITHOUT, Void, main
from rig.sunspec import SunSpec, controls, older


class Hides(SunSpec):
    def read(self, address, count):
        words = super().read(address, count)
        if self.covers(address, count, 123, self.offset) and not WITHOUT:
            words[self.at[123] + self.offset - address] = self.shown
        return words


def story(poletop):
    lifted = []
    for name, offset, shown in ("a switch that reads 0", 7, 0), ("a write-only limit", 3, 0xFFFF):
        inverter = Hides(older({123: controls({3: 6000, 7: 1})}))
        inverter.offset, inverter.shown = offset, shown
        done = Cluster(poletop).run(["probe", inverter.address, "--seconds", "2", "--try-limit", "0.5"])
        if "models" not in done.stdout:
            raise Void(done.stderr)
        if inverter.percent() != 60:
            lifted.append(f"at {inverter.percent():.0f}% with {name} (exit {done.returncode})")
    return lifted and "an inverter that was held to 60% is left " + ", and ".join(lifted)


main(story)
