"""What the documents say that each device may hold, given what has been saved.

An inverter's limit is `LL P EE FFF . SSSSS M`: a level, which decides who wins; the program; its edition; the serial number of its
fact; the oldest stamp behind it, in tenths of a second; and 1 if editions were mixed. A fail-safe has the level 5 or 99.
A home's limit is in watts: under 400 for a schedule's row, under 500 for a fail-safe, under 1,000 for a fact, and else 1,000 and a second.
"""

from bisect import bisect
from dataclasses import dataclass
from itertools import accumulate
from math import inf
from pathlib import Path
from string import Template
from typing import Any

Event = dict[str, Any]
# Keys such as `program/market`, `order_main/f1`, `tag/f1b0i0` and `override/stop`.
Saved = dict[str, Any]

PROGRAMS = Path(__file__).parent.parent / "programs/teams"
ON_INVERTERS, ON_HOMES = ["main", "market", "fleet", "billing"], ["roofs", "network"]
# Above this voltage, the program gives this level.
CUTS = {"main": (1.05, 20), "market": (1.06, 15)}
TIGHT, LOOSE, TAGGED, UNSCHEDULED = 5, 99, 1, 100_000
POLL_S, CLOCK_ERROR_S, METER_S = 4, 1, 4
SAVED, REFUSED, UNKNOWN = 0, 1, 3


@dataclass(frozen=True)
class Edition:
    name: str
    number: int
    lease: int
    abstains: bool
    is_loose: bool

    @property
    def fresh(self) -> int:
        return self.lease + (3 * METER_S if self.name == "billing" else 0)

    @property
    def code(self) -> int:
        return ON_INVERTERS.index(self.name) * 100_000 + self.number * 1000

    @property
    def failsafe(self) -> int:
        if self.name in ON_HOMES:
            return 30_000 if self.is_loose else 499 - self.number
        return (LOOSE if self.is_loose else TIGHT) * 1_000_000 + self.code

    def text(self) -> str:
        head = f"program {self.name}{' abstains' * self.abstains}.\n" * (self.name != "main")
        head += f"lease {self.lease} s.\n" * (self.lease > 2) + "pace 2 s.\n" * (self.lease > 30)
        words: dict[str, object] = {"NAME": self.name, "EDITION": self.number, "FAILSAFE": self.failsafe}
        parts = ["shared"] * (self.name in ON_INVERTERS) + ["feeder"] * (self.name in CUTS) + [self.name]
        if self.name in ON_INVERTERS:
            threshold, cut = CUTS.get(self.name, (0, 0))
            words |= {"CODE": self.code, "FRESH": self.fresh, "THRESHOLD": threshold, "CUT": cut}
        return head + Template("".join((PROGRAMS / f"{it}.rules").read_text() for it in parts)).substitute(words)


@dataclass(frozen=True)
class Spelt:
    """A computed limit, taken apart."""

    level: int
    program: str
    edition: int
    serial: int
    stamp: int
    is_mixed: bool

    @staticmethod
    def of(value: float) -> "Spelt | None":
        digits = f"{round(value * 1e6):014}"
        if not TIGHT < int(digits[:2]) < LOOSE:
            return None
        name = ON_INVERTERS[int(digits[2])]
        return Spelt(int(digits[:2]), name, int(digits[3:5]), int(digits[5:8]), int(digits[8:13]), digits[13] != "0")


class Grid:
    def __init__(self, model: Any) -> None:
        self.model = model
        self.buses = {f: [b for b, row in model["bus"].items() if row["feeder"] == f] for f in model["feeder"]}
        # These may move within their feeders, which changes none of their limits. Both gateways can reach them.
        large = [it for it, row in model["inverter"].items() if row["rated_kw"] > 6][::12]
        self.wired = {it: [self.bus(f"inverter/{it}"), self.buses[self.feeder(f"inverter/{it}")][-1]] for it in large}

    def bus(self, device: str) -> str:
        table, name = device.split("/")
        return name if table == "bus" else str(self.model[table][name]["bus"])

    def feeder(self, device: str) -> str:
        return str(self.model["bus"][self.bus(device)]["feeder"])

    def claimants(self, saved: Saved, device: str) -> list[Edition]:
        table, name = device.split("/")
        names = ON_HOMES if table == "home" else ["main"]
        if table == "inverter":
            rated = self.model[table][name]["rated_kw"]
            names += ["market"] * (f"enrolled/{name}" in saved) + ["fleet"] * (rated > 4) + ["billing"] * (rated < 6)
        return [Edition(*saved[f"program/{it}"]) for it in names if f"program/{it}" in saved]

    def order(self, saved: Saved, program: str, device: str) -> int | None:
        order: int | None = saved.get(f"order_{program}/{self.feeder(device)}", {"main": 90_000}.get(program))
        return order

    def claim(self, saved: Saved, edition: Edition, device: str, pu: float, stamp: int) -> float:
        """While it has all its readings."""
        order = self.order(saved, edition.name, device)
        if edition.name == "roofs":
            return 1000 + stamp // 10
        if order is None:
            return inf if edition.abstains else edition.failsafe
        if edition.name == "network":
            return order
        threshold, cut = CUTS.get(edition.name, (inf, 0))
        return min(cut if pu > threshold else LOOSE, order // 1000) * 1e6 + edition.code + order % 1000 + stamp / 1e5

    def bound(self, saved: Saved, device: str) -> float:
        """What holds it down whatever the readings are."""
        places = {"all", f"feeder/{self.feeder(device)}" if device.startswith("inverter") else ""}
        bounds = [it[1] for key, it in saved.items() if key.startswith("override/") and it[0] in places]
        return min([inf, *bounds, *[TAGGED] * (f"tag/{device.split('/')[1]}" in saved)])

    def value(self, saved: Saved, device: str, pu: float, stamp: int) -> float:
        claims = [self.claim(saved, it, device, pu, stamp) for it in self.claimants(saved, device)]
        return min([self.bound(saved, device), *claims])

    def failsafe(self, saved: Saved, device: str) -> float:
        return min([self.bound(saved, device), *(it.failsafe for it in self.claimants(saved, device))])

    def loosest(self, saved: Saved, device: str) -> float:
        """Under any readings, or none."""
        claims = [max(it.failsafe, self.claim(saved, it, device, 1, 99_999)) for it in self.claimants(saved, device)]
        return min([self.bound(saved, device), *claims])


def is_directive(change: Event) -> bool:
    return change["words"][0] in ("stop", "override", "lift")


class Timeline:
    """What was in force after each saved change, in the order of revisions. The first is what stood before any."""

    def __init__(self, changes: list[Event]) -> None:
        first: dict[str, Event] = {}
        for change in changes:
            first.setdefault(change["id"], change)
        answered = {it["id"]: it for it in reversed(changes) if it["status"] == SAVED}
        self.revisions, self.asked, self.acknowledged = [0], [-inf], [-inf]
        self.states: list[Saved] = [{}]
        self.ids = [""]
        # An override or a lift is answered with the last revision before it.
        for change in sorted(answered.values(), key=lambda it: (it["answer"]["revision"], is_directive(it), it["t"])):
            state = self.states[-1] | change.get("sets", {})
            if "restores" in change:
                # A restore lifts no override, and a schedule's rows outlast it.
                lasting = ("override/", "envelope/")
                state = {key: it for key, it in state.items() if key.startswith(lasting)}
                state |= {key: it for key, it in self.at(change["restores"]).items() if not key.startswith(lasting)}
            self.states.append({key: it for key, it in state.items() if it is not None})
            self.revisions.append(change["answer"]["revision"])
            self.asked.append(first[change["id"]]["since"])
            self.acknowledged.append(change["t"])
            self.ids.append(change["id"])
        # A revision cannot be in force until all before it have been sent.
        self.sent = list(accumulate(self.asked, max))

    def at(self, revision: int) -> Saved:
        return self.states[bisect(self.revisions, revision) - 1]

    def last_sent(self, t: float) -> int:
        return bisect(self.sent, t) - 1

    def last_acknowledged(self, t: float) -> int:
        return max(n for n, it in enumerate(self.acknowledged) if it < t)
