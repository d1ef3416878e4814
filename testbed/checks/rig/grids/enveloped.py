"""A town whose inverters have tags and envelopes, and whose keepers can be cut off from the rest."""

import time

from rig.grids.town import RATED, Town
from rig.links import drop
from rig.story import needs, stamp, write

PROGRAM = (
    RATED
    + """fact tag(inverter) at inverter.
schedule envelope(inverter; kw: number) at inverter optional.
limit(I, 0) if tag(I).
limit(I, Kw) if envelope(I, Kw).
"""
)
KEEPERS = "{ 7400, 7401, 7402 }"


class Enveloped(Town):
    def __init__(self, poletop: str) -> None:
        super().__init__(poletop, PROGRAM)
        self.span = f"{stamp(time.time() - 60)},{stamp(time.time() + 3600)}"

    def save_envelope(self, kw: float) -> None:
        write("rows.csv", "inverter,from,until,kw", f"i1,{self.span},{kw}")
        self.must("schedule envelope --from rows.csv --no-wait")

    def await_limit(self, kw: float) -> None:
        needs(lambda: self.record.computed("inverter/i1") == kw, f"a limit of {kw} kW")


def cut_keepers_off() -> None:
    drop(f"udp sport {KEEPERS} udp dport != {KEEPERS}", f"udp dport {KEEPERS} udp sport != {KEEPERS}")
