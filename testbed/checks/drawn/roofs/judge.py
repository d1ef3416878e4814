"""Holds what each home applies, at each moment, against all that it could rightly have been told.

It has one revision's value, of one moment. With no trouble that is from within the last poll, and is the fail-safe only if no rule
gives a value. In trouble it may be as old as the trouble, and the fail-safe may come as the lease runs out. It never goes back to
an earlier revision's value, and is never without a limit again.
"""

import itertools
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from math import inf

from .meaning import Saved

# py20305 polls and posts no faster.
POLL_S, CLOCK_ERROR_S = 10, 1
# A change is in force within so long, and reaches a home at its next poll.
IN_FORCE_S = 5
LAG_S = IN_FORCE_S + POLL_S + CLOCK_ERROR_S
# For control to return after an outage.
RECOVERY_S = 10
# Controls are in whole seconds, and the rules take a moment to answer a row.
EDGE_S = 2
# It can go to its default for a moment between two controls.
BLINK_S = 0.5
# A known issue: it tries for so long to report the end of a control that is tighter than its default, and only then ends it.
RETRIES_S = 15
STEP_S = 0.25

# When, and the watts. `None` is no limit.
Applied = Sequence[tuple[float, float | None]]


@dataclass
class Revision:
    saved: Saved
    asked: float
    answered: float = inf


@dataclass
class Trouble:
    start: float
    end: float = inf
    # Nothing can renew a lease.
    is_dead: bool = False
    # A gateway lets go of the home, or a client of its controls.
    ends_the_lease: bool = False
    is_only_of_posts: bool = False
    # Its client may get no answer.
    is_a_silence: bool = False


@dataclass
class Record:
    revisions: list[Revision] = field(default_factory=list)
    # By home. A voltage of `None` is a moment at which its gateway may lose its reading.
    troubles: dict[str, list[Trouble]] = field(default_factory=dict)
    volts: dict[str, list[tuple[float, int | None]]] = field(default_factory=dict)


@dataclass
class Judge:
    record: Record
    home: str
    output: str

    def troubles(self, at: float, of_posts: bool = False) -> tuple[float, list[Trouble]]:
        """The oldest moment that it may be acting on, and the troubles that excuse that."""
        lag_s = LAG_S + POLL_S * of_posts
        oldest, found = at - lag_s, []
        for it in sorted(self.record.troubles[self.home], key=lambda it: -it.end):
            if it.start <= at and it.end + RECOVERY_S > oldest and (of_posts or not it.is_only_of_posts):
                oldest = min(oldest, it.start - lag_s)
                found.append(it)
        return oldest, found

    def voltages(self, at: float) -> set[int | None]:
        since, changes = self.troubles(at, of_posts=True)[0], self.record.volts[self.home]
        standing = [volts for then, volts in changes if then <= since and volts][-1:]
        return {*standing, *(volts for then, volts in changes if since < then <= at)}

    def allowed(self, at: float) -> dict[float, int]:
        """Each value, with the place of the earliest revision that gives it."""
        found: dict[float, int] = {}
        for place, watts in self.explanations(at):
            found.setdefault(watts, place)
        return found

    def explanations(self, at: float) -> Iterator[tuple[int, float]]:
        (oldest, troubles), revisions = self.troubles(at), self.record.revisions
        ends, voltages = [it.answered for it in revisions[1:]] + [inf], self.voltages(at)
        held = [(n, it) for n, it in enumerate(revisions) if it.asked <= at and ends[n] >= oldest]
        leases = [it.saved.program.lease_s for _, it in held]
        # A control has half of its lease left at a poll, but for the clocks' error.
        lasts_s = min(leases) / 2 - POLL_S - EDGE_S
        may_lapse = any(it.ends_the_lease or it.start + lasts_s <= at for it in troubles)
        has_lapsed = any(it.is_dead and it.start + max(leases) + EDGE_S < at < it.end for it in troubles)
        # A program's rows are published a second after it is in force.
        may_lack_rows = any(it.saved.program.follows_rows == "none" for _, it in held)
        for place, revision in held:
            saved, home = revision.saved, revision.saved.homes[self.home]
            edges = [edge for row in home.rows for edge in (row.start, row.end)]
            since = max(oldest, revision.asked - EDGE_S)
            near = moments(edges, at - home.stagger_s - EDGE_S, at + EDGE_S)
            for then in moments(edges, since, at + EDGE_S):
                failsafe = saved.failsafe(self.home, self.output, then)
                if home.is_shut_out:
                    yield place, failsafe
                    # The server reads the grid model each second.
                    if all(it.saved.homes[self.home].is_shut_out for _, it in held):
                        continue
                ruled = {saved.ruled(self.home, self.output, then, it) for it in self.measured(saved, voltages)}
                leased = set() if has_lapsed else {it for it in ruled if it is not None}
                row = saved.row(self.home, self.output, then)
                if may_lack_rows and None in ruled:
                    yield place, failsafe
                for moment in near:
                    bound = saved.published(self.home, self.output, moment)
                    if may_lapse or None in ruled:
                        yield place, min(failsafe, bound)
                    # A lease has the last word on a row that had begun.
                    is_decided = row == saved.row(self.home, self.output, moment)
                    yield from ((place, it if is_decided else min(it, bound)) for it in leased)
                    if has_lapsed or leased and bound < min(leased):
                        yield place, min(failsafe, bound) if has_lapsed else bound

    def measured(self, saved: Saved, voltages: set[int | None]) -> set[int | None]:
        return voltages if saved.homes[self.home].has_a_voltage else {None}

    def is_a_default(self, watts: float | None) -> bool:
        return any(
            saved.failsafe(self.home, self.output, then) == watts
            for saved in (it.saved for it in self.record.revisions)
            for then in (None, *(row.start for row in saved.homes[self.home].rows))
        )

    def may_end_late(self, watts: float | None, place: int, end: float) -> bool:
        troubles, saved = self.record.troubles[self.home], self.record.revisions[place].saved
        is_silent = any(it.is_a_silence and it.start <= end <= it.end + EDGE_S for it in troubles)
        return is_silent and watts is not None and watts <= saved.failsafe(self.home, self.output, None)

    def breaches(self, applied: Applied, end: float) -> Iterator[tuple[float, str]]:
        # A client reads its default and its controls apart, so each has its own order. A stop is in both.
        floors = {False: 0, True: 0}
        for (start, watts), (until, _) in itertools.pairwise([*applied, (end, None)]):
            is_a_default = self.is_a_default(watts)
            if until - start < BLINK_S and is_a_default:
                continue
            wrong, said, floor, right_at = [], "", floors[is_a_default], -inf
            for at in (start + STEP_S * n for n in range(1 + int((until - start) / STEP_S))):
                places = [place for place, it in self.explanations(at) if it == watts]
                if later := [place for place in places if place >= floor]:
                    floor, right_at = min(later), at
                elif not (at - right_at < RETRIES_S and self.may_end_late(watts, floor, right_at)):
                    wrong.append(at)
                    why = f"which is from before change {floor}" if places else f"not one of {sorted(self.allowed(at))}"
                    said = said or why
            floors |= {it: max(floor, floors[it]) for it in floors if it == is_a_default or watts == 0}
            if wrong:
                has = "no limit" if watts is None else f"{watts:g} W"
                yield wrong[0], f"{self.home} has {has} as its {self.output} for {len(wrong) * STEP_S:g} s, {said}"


def moments(edges: Sequence[int], first: float, last: float) -> list[float]:
    """One in each span that the edges leave."""
    return [first, *(edge for edge in edges if first < edge <= last)]
