"""An inverter takes one write a second, and answers "busy" to others. `probe --try-limit` gives up putting its settings
back at the first such answer, so its reversion value stays at 100% where it was 20%, and its timer is erased.
With --without it is never busy.
"""

from collections.abc import Sequence

from rig.cluster import Cluster
from rig.modbus import Refusal
from rig.story import WITHOUT, Void, main, now
from rig.sunspec import Inverter


class Busy(Inverter):
    free_at = 0.0

    def write(self, address: int, words: Sequence[int]) -> None:
        if now() < self.free_at and not WITHOUT:
            raise Refusal(6)
        self.free_at = now() + 1
        super().write(address, words)


def story(poletop: str) -> list[str]:
    inverter = Busy(701)
    before = {"Ena": (12, 0), "WMaxLimPct": (13, 3000), "WMaxLimPctRvrt": (14, 2000), "RvrtTms": (17, 60)}
    for offset, word in before.values():
        inverter[704, offset] = word
    done = Cluster(poletop).show(f"probe {inverter.address} --seconds 2 --try-limit 0.5")
    if "models" not in done.stdout:
        raise Void(done.stderr)
    return [
        f"{name} was {word}, and is left at {inverter[704, offset]}"
        for name, (offset, word) in before.items()
        if inverter[704, offset] != word
    ]


main(story)
