"""What each device may hold, from what it has measured and what it has been written. No node is asked.

Only a write can break these rules, so a slow machine cannot. A reading that may have been missed allows both outcomes.
"""

import math
from dataclasses import dataclass, field

from .program import CUT, DELAY_S, FAILSAFE, FULL, TRIP_S

GATEWAY, HOSTS, KEEPERS = "gateway", "hosts", "keepers"
# A host has a record once it has answered on readings that are this much later.
SETTLED_S = 1.25
# A timer hears of a dip one answer after the output's own rule does, and its last reading stands for a tick.
HEARD_S, TICK_S = 1.0, 0.3


@dataclass(frozen=True)
class Told:
    """A write, or its renewal."""

    at: float
    gateway: str
    revision: int
    value: float
    failsafe: float
    is_computed: bool
    is_renewal: bool
    # It rests on no reading from before this, since its lease would have been shorter.
    rests_on: float


@dataclass
class Memory:
    """One thing that is remembered of a device, and the kinds of disk that are sure to have it."""

    copies: set[str] = field(default_factory=set)
    seen_at: float = -math.inf
    is_settled: bool = True

    def begin(self, at: float, copies: set[str]) -> None:
        self.copies, self.seen_at, self.is_settled = copies, at, False

    def settles(self, told: Told) -> bool:
        if is_due := not self.is_settled and told.is_computed and told.rests_on > self.seen_at + SETTLED_S:
            self.is_settled = True
        return is_due


@dataclass
class Latch(Memory):
    """It is driven one way until it is seen to have gone there, so no reading that is still on its way can undo that."""

    goal: int = FULL
    is_there: bool = True
    # The revision that last declared it.
    declared: float = 0
    # The spans in which the voltage is out of its band, with that voltage.
    pulses: list[tuple[float, float, float]] = field(default_factory=list)

    def pu(self, at: float) -> float:
        return next((pu for start, end, pu in self.pulses[-1:] if start <= at < end), 1.0)

    def drive(self, at: float, seconds: float) -> None:
        if self.is_there:
            self.goal, self.is_there = CUT + FULL - self.goal, False
        self.pulses.append((at, at + seconds, 1.2 if self.goal == CUT else 0.8))

    def drop(self) -> None:
        self.goal, self.declared = FULL, math.inf

    def hear(self, told: Told) -> str | None:
        if told.revision < self.declared:
            return None
        if not self.is_there:
            if told.is_computed and told.value == self.goal:
                self.is_there = True
                self.begin(told.at, {GATEWAY, HOSTS})
            return None
        self.settles(told)
        if not self.copies:
            return None
        if self.goal == CUT and max(told.value, told.failsafe) > CUT:
            return "a trip was lifted" if told.value > FAILSAFE else "a trip rose to the fail-safe"
        if self.goal == FULL and told.is_computed and told.value != FULL:
            return "a trip that was reset came back"
        return None


@dataclass
class Timer(Memory):
    """A timed trip, or a delay before connecting. A fault may start only the delay again."""

    is_delay: bool = False
    # When its condition began or ceased to hold. It does not hold at first.
    flips: list[float] = field(default_factory=list)
    # When each gateway was sent a contrary reading.
    dips: dict[str, list[float]] = field(default_factory=dict)
    has_ended: bool = False

    def holds(self, at: float) -> bool:
        return sum(flip <= at for flip in self.flips) % 2 == 1

    def sample(self, gateway: str, at: float) -> bool:
        if not (holds := self.holds(at)):
            self.dips.setdefault(gateway, []).append(at)
        return holds

    def flip(self, at: float) -> None:
        self.flips.append(max([at, *self.flips[-1:]]))
        self.has_ended, self.copies, self.is_settled = False, set(), True

    def hear(self, told: Told) -> str | None:
        seconds, end = (DELAY_S, FULL) if self.is_delay else (TRIP_S, CUT)
        shows_its_end = told.is_computed and told.value == end
        dips = self.dips.get(told.gateway, [])[-100:] if shows_its_end and not told.is_renewal else []
        if any(told.at - seconds + TICK_S < dip < told.rests_on - HEARD_S for dip in dips):
            return "a timer ended early"
        if self.is_delay:
            return None
        if not self.has_ended:
            if shows_its_end and len(self.flips) % 2 and told.rests_on > self.flips[-1] + seconds - HEARD_S:
                self.has_ended = True
                # Nothing waits for its record.
                self.begin(told.at, set())
            return None
        if told.value > FAILSAFE:
            return "a timer's cut was lifted"
        if self.copies and max(told.value, told.failsafe) > CUT:
            return "a timer's cut rose to the fail-safe"
        if shows_its_end and self.settles(told):
            self.copies = {GATEWAY, HOSTS}
        return None


@dataclass
class Commands:
    """A switch may miss a command that the next has replaced. It gets the others once, and in order."""

    given: list[int] = field(default_factory=list)
    wanted: int | None = None
    since: float = -math.inf
    is_dismissed: bool = False

    def give(self, position: int, at: float) -> None:
        self.given.append(position)
        self.wanted, self.since, self.is_dismissed = position, at, False

    def restore(self, position: int | None) -> None:
        """An earlier number is no new command, but another position is."""
        if position is not None and [position] != self.given[-1:]:
            self.given.append(position)
        self.wanted, self.since = position, -math.inf

    def is_done(self, operations: list[tuple[float, int]]) -> bool:
        is_sent = any(at > self.since and it == self.wanted for at, it in operations[-1:])
        return is_sent or self.is_dismissed or self.wanted is None

    def judge(self, operations: list[tuple[float, int]]) -> str | None:
        left, sent = iter(self.given), [position for _, position in operations]
        if all(position in left for position in sent):
            return None
        return f"a command was repeated: the rules gave {self.given}, and the switch was sent {sent}"
