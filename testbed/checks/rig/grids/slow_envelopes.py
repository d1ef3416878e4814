"""A tagged inverter whose gateway has a link so slow that a long schedule takes seconds to reach it."""

import random
import time
from collections.abc import Iterator

from ..links import drop, heal
from ..story import needs, now, size, stamp, write
from .three_buses import ThreeBuses

PROGRAM = """fact tag(inverter) at inverter.
schedule envelope(inverter; kw: number, price: number) at inverter optional.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1.5) if inverter(I, _).
limit(I, 5) if inverter(I, B), voltage(B, _).
limit(I, 0) if tag(I).
limit(I, Kw) if envelope(I, Kw, _).
"""
DEVICE = "inverter/i0"


class SlowEnvelopes(ThreeBuses):
    def __init__(self, poletop: str) -> None:
        super().__init__(poletop, PROGRAM, [1.0] * 3)
        self.save_envelopes(4, 2)
        needs(lambda: self.record.computed(DEVICE) == 4, "the first envelope")
        self.must("put tag inverter=i0")
        needs(lambda: self.record.computed(DEVICE) == 0, "the tag")
        self.tagged_at = now()

    def slow_the_link(self) -> None:
        drop(f"ip daddr {self.host('bus/b0')} udp length > 1000 limit rate over 5/second")

    def save_envelopes(self, kw: float, count: int) -> None:
        times = [stamp(time.time() // 600 * 600 + 600 * n) for n in range(count + 1)]
        rows = (f"i0,{times[n]},{times[n + 1]},{kw},{random.random() * 1e6:.6f}" for n in range(count))
        write("rows.csv", "inverter,from,until,kw,price", *rows)
        self.must("schedule envelope --from rows.csv --no-wait")

    def rises(self) -> Iterator[str]:
        """Heals the link, and tells of any write above 0 since the tag."""
        heal()
        needs(lambda: self.record.computed(DEVICE) == 0, "the rows in force")
        writes = self.writes(DEVICE, self.tagged_at)
        if most := max((it[0] for it in writes), default=0):
            size(most)
            yield f"every saved state gives it 0, and it was written {writes}"
