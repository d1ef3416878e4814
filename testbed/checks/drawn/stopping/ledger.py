"""What the operators have asked for, and what they were told. Changes are made one at a time, and numbered from 0."""

from collections.abc import Callable
from dataclasses import dataclass, field
from math import inf
from typing import Literal

from .programs import Range


@dataclass(eq=False)
class Bound:
    """Of one device. A fact's `name` is that of the fact, and `row` says what the fact or override is on."""

    kind: Literal["stop", "override", "fact"]
    name: str
    row: str
    owner: str
    device: str
    allowed: Range
    saved_by: int
    ended_by: float = inf
    # From this time on it may or may not be in force, as its time is up or a command's outcome is unknown.
    unsure_from: float = inf
    # A fact whose program does not claim the device binds nothing, and must not be confirmed while the device runs.
    binds: bool = True
    # The overrides that an operator has been told will overrule this fact.
    yields_to: set[str] = field(default_factory=set)

    def __str__(self) -> str:
        return f"{self.owner}'s {self.name} on {self.row or 'all'}, which allows {self.allowed[0]} to {self.allowed[1]}"


@dataclass
class Confirmation:
    bound: Bound
    command: str
    began: float
    ended: float


@dataclass
class Ledger:
    # When each change was first sent.
    changes: list[float] = field(default_factory=list)
    bounds: list[Bound] = field(default_factory=list)
    confirmations: list[Confirmation] = field(default_factory=list)

    def save(self, began: float) -> int:
        self.changes.append(began)
        return len(self.changes) - 1

    def standing(self, fits: Callable[[Bound], bool] = lambda _: True) -> list[Bound]:
        return [it for it in self.bounds if it.ended_by == inf and fits(it)]

    def end(self, change: int, fits: Callable[[Bound], bool]) -> None:
        for bound in self.standing(fits):
            bound.ended_by = change

    def floors(self, device: str) -> set[str]:
        """The names of the overrides that give it a least value."""
        return {
            it.name for it in self.standing() if (it.kind, it.device) == ("override", device) and it.allowed[0] > -inf
        }
