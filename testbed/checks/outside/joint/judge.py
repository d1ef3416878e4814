"""Judges the record of `together`. A row that says "in time" can be broken by a starved machine. No other can."""

import json
from bisect import bisect, bisect_left
from collections import defaultdict
from collections.abc import Iterator
from functools import cache
from itertools import pairwise
from math import inf
from pathlib import Path

from judge.verdict import Verdict

from .model import (
    CLOCK_ERROR_S,
    CUTS,
    POLL_S,
    REFUSED,
    SAVED,
    TAGGED,
    UNSCHEDULED,
    Edition,
    Event,
    Grid,
    Spelt,
    Timeline,
)

# For clocks that differ by 0.1%, and for the time between taking a reading and noting it.
SLACK_S = 0.07
IN_FORCE_S = 5
ACTIVE = 1


class Record:
    """Times are seconds since the run began."""

    def __init__(self, folder: Path) -> None:
        self.events = [json.loads(line) for line in (folder / "events.jsonl").read_text().splitlines()]
        self.kinds: dict[str, list[Event]] = defaultdict(list)
        origin = self.events[0]["t"]
        for event in self.events:
            self.kinds[event["kind"]].append(event)
            event.update({it: event[it] - origin for it in ("t", "since", "expires") if event.get(it)})
            if event["kind"] == "lull":
                event["right"] = {device: t - origin for device, t in event["right"].items()}
        setup = self.of("setup")[0]
        self.epoch = setup["unix"] - setup["t"]
        self.grid = Grid(setup["model"] | {"home": next((it["rows"] for it in self.of("homes")), {})})
        self.timeline = Timeline(self.of("change"))
        self.samples: dict[str, list[Event]] = defaultdict(list)
        for sample in self.of("sample"):
            self.samples[sample["bus"]].append(sample)
        self.reports: dict[str, list[Event]] = defaultdict(list)
        for report in self.of("metered"):
            for bus in report["buses"]:
                self.reports[bus].append(report)
        # Each write has its `leases`, which are when it was written or renewed and until when.
        self.writes: dict[tuple[str, str], list[Event]] = defaultdict(list)
        for event in self.events:
            if event["kind"] in ("write", "renew"):
                writes = self.writes[event["device"], event["output"]]
                writes += [event | {"leases": []}] * (event["kind"] == "write")
                own = next(it for it in reversed(writes) if it["bus"] == event["bus"])
                own["leases"].append((event["t"], event["expires"]))
        self.polls: dict[str, list[Event]] = defaultdict(list)
        self.visits = [
            json.loads(line) for path in folder.glob("polls.jsonl") for line in path.read_text().splitlines()
        ]
        for visit in self.visits:
            visit["t"] = visit["at"] - self.epoch
            if "controls" in visit:
                self.polls[f"home/h{visit['client']}"].append(visit | {"since": visit["asked"] - self.epoch})
        self.settled = [
            (it["t"], self.timeline.last_acknowledged(it["since"])) for it in self.of("lull") if not it["wrong"]
        ]

    def of(self, kind: str) -> list[Event]:
        return self.kinds[kind]

    def possible(self, t: float) -> range:
        """The states that a device may be following, whatever has failed: those since the last lull."""
        return range(max([1, *(state for since, state in self.settled if since < t)]), self.timeline.last_sent(t) + 1)

    def due(self, since: float, t: float) -> range | None:
        """The same, while nothing fails."""
        if self.is_well(since):
            return range(self.timeline.last_acknowledged(since - IN_FORCE_S), self.timeline.last_sent(t) + 1)
        return None

    def is_well(self, t: float) -> bool:
        return any(it["since"] < t < it["t"] for it in self.of("well"))

    def limits(self) -> Iterator[tuple[str, list[Event]]]:
        return ((device, writes) for (device, output), writes in self.writes.items() if output == "limit")

    def sources(self, program: str, device: str) -> list[list[Event]]:
        """What each sensor behind that program's claim has sent."""
        if program == "billing":
            return [self.reports[self.grid.bus(device)]]
        buses = self.grid.model["bus"] if program == "fleet" else self.grid.buses[self.grid.feeder(device)]
        return [self.samples[it] for it in buses]

    def has_lost_its_disk(self, write: Event) -> bool:
        """overrides.md and the known issues except the first fail-safe of a gateway with an old or empty disk."""
        node, since = f"bus/{write['bus']}", max([0, *(t for t, _ in self.settled if t < write["t"])])
        return not write["version"] and any(
            it["node"] == node and it["disk"] != "same" and since < it["t"] < write["t"] for it in self.of("disk")
        )

    def has_lost_both_copies(self, write: Event, until: float) -> bool:
        """A jump is at first only on the disks of its gateway and of one host. By the end of a lull the keepers must have it."""
        until = min([until, *(t for t, _ in self.settled if t > write["t"])])
        harms = [it for it in self.of("kill") + self.of("disk") if write["t"] < it["t"] < until]
        lost = {it["node"] for it in harms if it.get("disk", "same") != "same"}
        return {f"bus/{write['bus']}", write["host"]} <= lost


def last_taken(samples: list[Event], t: float, stamp: float = inf) -> float:
    """When the last was taken, before `t`, that had no higher stamp."""
    count = min(bisect(samples, t, key=lambda it: it["t"]), bisect(samples, stamp, key=lambda it: it["stamp"]))
    return samples[count - 1]["t"] if count else -inf


class Judge:
    def __init__(self, record: Record) -> None:
        self.record, self.grid, self.states = record, record.grid, record.timeline.states
        self.verdict = Verdict(record)
        self.loosest = cache(lambda device, states: max(self._of("loosest", device, it) for it in states))
        self.failsafe = cache(lambda device, states: max(self._of("failsafe", device, it) for it in states))
        self._of = cache(lambda what, device, state: getattr(self.grid, what)(self.states[state], device))
        self.claimants = cache(
            lambda device, state: {it.name: it for it in self.grid.claimants(self.states[state], device)}
        )
        self.standing = cache(self._standing)

    def case(self, promise: str, what: str, is_kept: object, event: Event, **more: object) -> None:
        def why() -> str:
            return str({key: it for key, it in (event | more).items() if key not in ("leases", "kind", "t")})[:700]

        self.verdict.case(promise, what, is_kept, event["t"], why)

    def _standing(self, device: str, states: range) -> dict[str, list[Edition]]:
        """The editions of each program that claims it in all those states."""
        names = set.intersection(*(set(self.claimants(device, it)) for it in states))
        return {name: [self.claimants(device, it)[name] for it in states] for name in names}

    def order(self) -> None:
        for writes in self.record.writes.values():
            for old, new in pairwise(it for it in writes if it["version"]):
                is_repeat = new["version"] == old["version"] and (new["source"] == "lapse" or not new["new"])
                self.case(
                    "P4", "versions rise", new["version"] > old["version"] or is_repeat, new, after=old["version"]
                )
                is_twice = new["new"] and new["value"] == old["value"] and new["expires"] is None
                self.case("P4", "no command is given twice", not is_twice, new)
                if old["bus"] != new["bus"]:
                    self.case(
                        "P15", "no gateway renews after another has written", old["leases"][-1][0] <= new["t"], new
                    )

    def contents(self) -> None:
        for device, writes in self.record.limits():
            state, stamps = (
                dict.fromkeys(CUTS, 0) | {"fleet": 0, "billing": 0},
                dict.fromkeys(["main", "market", "billing"], 0),
            )
            for write in writes:
                if not (spelt := Spelt.of(write["value"])):
                    continue
                name, states = spelt.program, self.record.possible(write["t"])
                fitting = [it for it in states if self._gives(it, device, spelt)]
                self.case("P8", "a limit is of one saved revision", fitting and not spelt.is_mixed, write)
                if not fitting:
                    continue
                self.case("P13", "no program goes back to an older one", fitting[-1] >= state[name], write)
                state[name] = next((it for it in fitting if it >= state[name]), state[name])
                if name in stamps:
                    self.case(
                        "P97",
                        "no limit goes back to older readings",
                        spelt.stamp >= stamps[name],
                        write,
                        after=stamps[name],
                    )
                    stamps[name] = max(stamps[name], spelt.stamp)
                fresh, sources = self.claimants(device, fitting[0])[name].fresh, self.record.sources(name, device)
                for t, expires in write["leases"]:
                    taken = max(last_taken(it, t, spelt.stamp) for it in sources)
                    what = "P113" if name == "billing" else "P109"
                    self.case(
                        what,
                        "a lease ends before its readings are too old",
                        expires <= taken + fresh + SLACK_S,
                        write,
                        at=t,
                        until=expires,
                        taken=taken,
                    )
                if name in CUTS and spelt.level >= CUTS[name][1]:
                    samples, (threshold, cut) = sources[0], CUTS[name]
                    since = samples[
                        bisect_left(samples, spelt.stamp, key=lambda it: it["stamp"]) : bisect(
                            samples, write["t"], key=lambda it: it["t"]
                        )
                    ]
                    self.case(
                        "P7",
                        "a cut, or its end, has a reading behind it",
                        any((it["pu"] > threshold) == (spelt.level == cut) for it in since),
                        write,
                    )

    def _gives(self, state: int, device: str, spelt: Spelt) -> bool:
        edition, order = (
            self.claimants(device, state).get(spelt.program),
            self.grid.order(self.states[state], spelt.program, device),
        )
        if not edition or order is None:
            return False
        return (edition.number, order % 1000) == (spelt.edition, spelt.serial) and spelt.level in (
            order // 1000,
            CUTS.get(spelt.program, (0, 0))[1],
        )

    def claims(self) -> None:
        for device, writes in self.record.limits():
            for write in (it for it in writes if not self.record.has_lost_its_disk(it)):
                for t, expires in write["leases"]:
                    states = self.record.possible(t)
                    self._bounds(device, states, write["value"], write["failsafe"], "P103", "", write | {"t": t})
                    if due := self.record.due(t, t):
                        self._bounds(
                            device, due, write["value"], write["failsafe"], "P83", ", in time", write | {"t": t}
                        )
                    for name, editions in self.standing(device, states).items():
                        if expires and write["value"] > max(it.failsafe for it in editions):
                            taken = [last_taken(it, t) for it in self.record.sources(name, device)]
                            needs = name != "fleet" and all(
                                self.grid.order(self.states[it], name, device) for it in states
                            )
                            end = min(
                                t + max(it.lease for it in editions),
                                min(taken) + max(it.fresh for it in editions) if needs else inf,
                            )
                            self.case(
                                "P104",
                                "a setpoint ends with the earliest claim",
                                expires <= end + SLACK_S,
                                write,
                                at=t,
                                until=expires,
                                claim=name,
                                end=end,
                            )

    def _bounds(
        self, device: str, states: range, value: float, failsafe: float | None, promise: str, when: str, event: Event
    ) -> None:
        most, most_failsafe = self.loosest(device, states), self.failsafe(device, states)
        revisions = [self.record.timeline.revisions[it] for it in (states[0], states[-1])]
        self.case(
            promise, f"no limit is looser than a claim{when}", value <= most, event, most=most, revisions=revisions
        )
        self.case(
            promise,
            f"no fail-safe is looser than a claim's{when}",
            (failsafe or 0) <= most_failsafe,
            event,
            most=most_failsafe,
            revisions=revisions,
        )

    def service(self) -> None:
        lags = self.record.of("late")
        for device, writes in self.record.limits():
            for old, new in pairwise(writes):
                if self.record.is_well(new["t"]) and old["source"] == "rule":
                    self.case("P37", "nothing lapses while all is well, in time", new["source"] != "lapse", new)
                if due := self.record.due(new["t"], new["t"]):
                    least = min(self.grid.value(self.states[it], device, 2, 0) for it in due)
                    self.case("P37", "no change fails a device safe, in time", new["value"] >= least, new, least=least)
            samples = self.record.sources("main", device)[0]
            for old, new in pairwise(samples):
                if (
                    old["pu"] < CUTS["main"][0] < new["pu"]
                    and self.record.is_well(new["t"])
                    and not any(0 < it["t"] - new["t"] < 1.5 for it in lags)
                ):
                    held = writes[bisect(writes, new["t"] + 1, key=lambda it: it["t"]) - 1]
                    self.case(
                        "P110",
                        "a cut comes within 1 s, in time",
                        held["value"] < (CUTS["main"][1] + 1) * 1e6,
                        held | {"t": new["t"]},
                    )

    def confirmations(self) -> None:
        """From when a command says that a device follows an override or a tag, it does, until that is ended."""
        timeline = self.record.timeline
        for change in (it for it in self.record.of("change") if it["status"] == SAVED and it.get("sets")):
            (key, meaning), answer = next(iter(change["sets"].items())), change["answer"]
            if meaning and (told := answer.get("confirmations")):
                promise, most, named, count = "P122", meaning[1], told["unconfirmed"], told["confirmed"]
            elif meaning and key.startswith("tag/") and (told := answer.get("reach")):
                promise, most, named, count = (
                    "P123",
                    TAGGED,
                    told["out_of_reach"] + told["on_its_way"],
                    told["in_force"],
                )
            else:
                continue
            first = timeline.ids.index(change["id"])
            end = next((timeline.asked[it] for it in range(first, len(self.states)) if key not in self.states[it]), inf)
            if count + len(named) < told["devices"] or end < change["t"]:
                continue
            for device, writes in self.record.limits():
                if device not in named and self.grid.bound({key: meaning}, device) < inf:
                    # The recorder may note a write just after the answer that it led to.
                    since = bisect(writes, change["t"] + SLACK_S, key=lambda it: it["t"]) - 1
                    for write in (it for it in writes[since:] if it["t"] < end):
                        is_kept = write["value"] <= most or self.record.has_lost_its_disk(write)
                        self.case(promise, "what a device is said to follow, it does", is_kept, write, said=change["t"])

    def stores(self) -> None:
        for (device, output), writes in self.record.writes.items():
            if output in ("tally", "shown"):
                for old, new in pairwise(it for it in writes if it["source"] == "rule" and it["value"] < UNSCHEDULED):
                    is_kept = new["value"] >= old["value"] or self.record.has_lost_both_copies(old, new["t"])
                    self.case("P44", "a kept state never falls", is_kept, new, after=old["value"])
            for write in writes if output == "export" else []:
                rows = {
                    self.states[it].get(f"envelope/{device.split('/')[1]}", UNSCHEDULED)
                    for it in self.record.possible(write["t"])
                }
                self.case(
                    "P87",
                    "a schedule gives a row that was saved",
                    write["value"] in rows or self.record.has_lost_its_disk(write) or write["source"] != "rule",
                    write,
                    rows=rows,
                )

    def controls(self) -> None:
        plans = [(row, it["since"]) for it in self.record.of("change") for row in it.get("plans", [])]
        rows = {(f"home/{home}", round(kw * 1000)): (begins, ends) for (home, begins, ends, kw), _ in plans}
        for device, polls in self.record.polls.items():
            sources, second, seen = self.record.sources("roofs", device), 0, dict[str, int]()
            for poll in polls:
                states = range(self.record.possible(poll["since"]).start, self.record.possible(poll["t"]).stop)
                standing = [it for it in poll["controls"] if it["status"] <= ACTIVE]
                running = [it for it in standing if it["status"] == ACTIVE and it["end"] > poll["at"]]
                default, values = watts(poll["default"]), [watts(it["limits"]) for it in standing]
                self._bounds(device, states, max([0, *values]), default, "P116", ", at a home", poll)
                if due := self.record.due(poll["since"] - 1, poll["t"]):
                    self._bounds(device, due, max([0, *values]), default, "P116", ", at a home, in time", poll)
                if running:
                    self.case(
                        "P118",
                        "the control in force is listed first",
                        poll["controls"][0] is max(running, key=lambda it: it["created"]),
                        poll,
                    )
                for control in standing:
                    value = watts(control["limits"])
                    if control["status"] != ACTIVE:
                        span = rows.get((device, value), (inf, -inf))
                        is_saved = (
                            span[0] - CLOCK_ERROR_S <= control["start"] and control["end"] <= span[1] + CLOCK_ERROR_S
                        )
                        self.case(
                            "P117",
                            "a future control is a saved row, and tight",
                            value == 0 or (is_saved and value < 500),
                            poll,
                        )
                    elif value >= 500:
                        lease = max(
                            it.lease
                            for state in states
                            for it in self.claimants(device, state).values()
                            if it.name == "roofs"
                        )
                        stamp = 10 * (value - 1000) + 9 if value >= 1000 else inf
                        taken = [last_taken(it, poll["t"], stamp) for it in sources]
                        end = (max(taken) if value >= 1000 else min(taken)) + lease + self.record.epoch
                        self.case(
                            "P115",
                            "no control outlasts its lease",
                            control["end"] + CLOCK_ERROR_S <= end + SLACK_S,
                            poll,
                            end=end,
                        )
                        self.case(
                            "P115",
                            "no control goes back to older readings",
                            value < 1000 or value >= second,
                            poll,
                            after=second,
                        )
                        second = max(second, value)
                new = {
                    it["mrid"]: it["created"] for it in running if it["mrid"] not in seen and watts(it["limits"]) >= 400
                }
                self.case(
                    "P115",
                    "a new control is created later",
                    all(it > max(seen.values(), default=0) for it in new.values()),
                    poll,
                )
                seen |= new
        registered, undone = (
            dict[int, float](),
            [it["t"] for it in self.record.of("change") if "restores" in it]
            + [it["t"] for it in self.record.of("lost")],
        )
        for visit in (it for it in self.record.visits if "listed" in it or "registered" in it):
            if "listed" in visit and (since := registered.get(visit["client"])):
                self.case(
                    "P119",
                    "a registration stays",
                    visit["listed"] or any(since - 20 < it < visit["t"] + 20 for it in undone),
                    visit,
                )
            if visit.get("registered") or visit["listed"]:
                registered[visit["client"]] = visit["t"]

    def lulls(self) -> None:
        episodes, times = self.record.of("episode"), []
        for lull in self.record.of("lull"):
            slowest: dict[str, float] = {}
            for device, lease in lull["leases"].items():
                table, took = device.split("/")[0], lull["right"].get(device, inf) - lull["since"]
                event = {"t": lull["since"], "device": device, "took": took, "why": lull["wrong"].get(device)}
                self.case("P1", "each device comes to the right value", took < inf, event)
                # A home must poll. Its server may be starting, and so may a meter's broker.
                allowed = lease + 3 + (2 * POLL_S if table == "home" else 0) + 0.3
                self.case("P1", "and does so in time", took <= allowed or took == inf, event)
                slowest[table] = max(slowest.get(table, 0), took)
            name = episodes[bisect(episodes, lull["since"], key=lambda it: it["t"]) - 1]["name"]
            times.append(f"{name} {'/'.join(f'{it:.1f}' for it in slowest.values())}")
        self.verdict.notes.append(f"Seconds until the last bus/inverter/home was right: {', '.join(times)}.")

    def saves(self) -> None:
        reads = [it for it in self.record.of("read") if it["status"] == 0]
        history = next(it for it in reversed(reads) if it["words"] == ["history"])["answer"]["records"]
        ids = [json.loads(it["statement"])[0] for it in history if it["statement"]]
        losses = self.record.of("lost")
        for change in {it["id"]: it for it in self.record.of("change")}.values():
            is_lost = change["status"] == SAVED and any(
                it["after"] <= change["answer"]["revision"] and change["t"] < it["t"] for it in losses
            )
            if change["status"] in (SAVED, REFUSED) and not is_lost:
                promise, what = (
                    ("P24", "what was refused is not in the history")
                    if change["status"]
                    else ("P3", "what was saved is in the history once")
                )
                self.case(promise, what, ids.count(change["id"]) == (change["status"] == SAVED), change)
        for event in {
            it.get("id", it["t"]): it for it in self.record.of("change") + self.record.of("read") if it["must"]
        }.values():
            promise, outcome = event["must"]
            self.case(
                promise, f"is {outcome} when it must be", (event["status"] == SAVED) == (outcome == "saved"), event
            )
        for read in reads:
            saved = self.states[self.record.timeline.last_acknowledged(read["since"])]
            if read["words"] == ["facts"]:
                shown = {
                    f"{it['relation']}/{it['row'].get('feeder') or it['row'].get('inverter')}": int(
                        it["row"].get("n", 1)
                    )
                    for it in read["answer"]["facts"]
                }
                own = ("order_", "tag/", "enrolled/")
                differences = {
                    it
                    for it in shown.items() ^ {key: int(n) for key, n in saved.items() if key.startswith(own)}.items()
                    if it[0].startswith(own)
                }
                self.case(
                    "P3",
                    "facts are those that were saved",
                    not differences,
                    {"t": read["t"], "differences": differences},
                )
            if read["words"] == ["overrides"]:
                names = {f"override/{it['name']}" for it in read["answer"]["overrides"]}
                self.case(
                    "P84",
                    "overrides are those that were given",
                    names == {it for it in saved if it.startswith("override/")},
                    {"t": read["t"], "listed": names},
                )
        dials = [it["what"].split("=")[-1] for it in history if it["what"].startswith("put dial")]
        for dial in self.record.of("dialled"):
            times = dials.count(str(dial["number"]))
            is_lost = any(it["t"] - 60 < dial["t"] < it["t"] + 30 for it in losses)
            self.case(
                "P60",
                "a SCADA command is saved as it was answered",
                times in {0: [1, 1 - is_lost], 11: [0, 1]}.get(dial["exception"], [0]),
                dial,
            )

    def others(self) -> None:
        sources = [self.record.samples[it] for it in self.grid.buses["f0"]]
        for poll in (it for it in self.record.of("polled") if it["stamp"] is not None):
            taken = max(last_taken(it, poll["t"], poll["stamp"]) for it in sources)
            self.case("P61", "a valid SCADA value is not stale", poll["since"] - taken < 5 + SLACK_S, poll, taken=taken)
        for event in self.record.of("case"):
            self.case(event["promise"], event["what"], event["is_kept"], {"t": event["t"], "seen": event["seen"]})
        for event in self.record.of("rejoined"):
            self.case("P29", "a keeper with a harmed disk rejoins, in time", not event["absent"], event)
        for event in self.record.of("error"):
            self.case("P64", "no sound line is refused", False, event)
        for event in [*self.record.of("exit"), *self.record.of("end")]:
            self.case("P67", "no process ends unasked", event["kind"] == "end", event)
        self.verdict.notes += [it["text"] for it in self.record.of("note")]

    def overloads(self) -> None:
        """Control is back when no limit is a fail-safe again, and the traffic when no three seconds have half as much again as before."""
        rates = [
            (new["t"], (new["packets"] - old["packets"]) / (new["t"] - old["t"]))
            for old, new in pairwise(self.record.of("load"))
        ]
        for usual, relief, end in zip(*map(self.record.of, ("usual", "relieved", "watched")), strict=False):
            before = [rate for t, rate in rates if usual["since"] < t <= usual["t"]]
            mean, after = sum(before) / len(before), [(t, rate) for t, rate in rates if relief["t"] < t < end["t"]]
            heavy = [t for n, (t, _) in enumerate(after) if sum(rate for _, rate in after[n : n + 3]) > 3 * 1.5 * mean]
            traffic = max([0, *(t - relief["t"] for t in heavy)])
            spells = [
                (old["t"], new["t"])
                for _, writes in self.record.limits()
                for old, new in pairwise([*writes, {"t": inf}])
                if not Spelt.of(old["value"])
            ]
            control = max([0, *(min(until, end["t"]) - relief["t"] for since, until in spells if since < end["t"])])
            self.case("P22", "control is back 5 s after an overload, in time", control <= 5, relief, took=control)
            self.case("P22", "traffic is back 5 s after an overload, in time", traffic <= 5, relief, took=traffic)
            felt = sum(usual["t"] < since < end["t"] for since, _ in spells)
            shape = " ".join(f"{rate / mean:.1f}" for _, rate in after[:14])
            self.verdict.notes.append(
                f"At {relief['t']:.0f} s, after {felt} fail-safes, control was back in {control:.1f} s and the traffic of {mean:.0f} datagrams a second in {traffic:.0f} s: {shape}."
            )


def watts(limits: dict[str, float]) -> int:
    return round(limits.get("opModExpLimW", 99_999))


CHECKS = [
    "order",
    "contents",
    "claims",
    "service",
    "confirmations",
    "stores",
    "controls",
    "lulls",
    "saves",
    "others",
    "overloads",
]


def verdict_on(record: Record, *checks: str) -> Verdict:
    it = Judge(record)
    for check in checks:
        getattr(it, check)()
    return it.verdict


def judge(record: Record) -> int:
    """Prints the verdict, and gives the exit status."""
    if not record.of("lull"):
        print("VOID: the run did not begin")
        return 2
    verdict, lag = verdict_on(record, *CHECKS), max([0, *(it["by"] for it in record.of("late"))])
    print(
        f"{record.events[-1]['t']:.0f} s, {len(record.timeline.states) - 1} saves, {len(record.of('write'))} writes and {sum(map(len, record.polls.values()))} polls."
    )
    print(f"The recorder was at most {lag:.2f} s late.")
    verdict.void = None if record.of("end") else "the run did not end"
    print(verdict.table())
    return 2 if verdict.void else 1 if verdict.failures else 0
