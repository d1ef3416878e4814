"""judge.py FOLDER: checks what the clients of `faults` were told against the four promises. All times are on one machine's clock."""

import bisect
import json
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any

Event = dict[str, Any]

# As in witness.rules and the grid. The lease is the shortest that is allowed.
POLL_S, CLOCK_ERROR_S, LEASE_S = 4, 1, 12
FAILSAFE_W = 500
FEEDERS = 8
ROOM, ERA = "opModExpLimW", "opModImpLimW"
SCHEDULED_OR_ACTIVE = (0, 1)


@dataclass
class Record:
    # Each client's events, in order.
    clients: dict[int, list[Event]]
    # By feeder and value, when each reading was taken.
    readings: dict[tuple[int, int], list[float]]
    # Each has a `name`, and says when it `began`, when it had `healed`, when all was `well` again, and when it `ended`.
    acts: list[Event]
    # While a `server` could hear from no controller: `from` and `until`.
    isolations: list[Event]

    @staticmethod
    def load(folder: Path) -> "Record":
        clients, readings, stage = defaultdict(list), defaultdict(list), json.loads((folder / "stage.json").read_text())
        for event in map(json.loads, (folder / "clients.jsonl").read_text().splitlines()):
            clients[event["client"]].append(event)
        for feeder, watts, taken in stage["readings"]:
            readings[feeder, watts].append(taken)
        return Record(clients, readings, stage["acts"], stage["isolations"])

    def polls(self, client: int) -> list[Event]:
        return [event for event in self.clients[client] if "controls" in event]

    def act_at(self, time: float) -> Event:
        return self.acts[max(0, bisect.bisect(self.acts, time, key=lambda act: act["began"]) - 1)]


def standing(poll: Event) -> list[Event]:
    return [control for control in poll["controls"] if control["status"] in SCHEDULED_OR_ACTIVE]


def computed(poll: Event) -> list[Event]:
    return [control for control in standing(poll) if control["limits"][ROOM] != FAILSAFE_W]


def outlasting(record: Record) -> Iterator[Event]:
    """No control outlasts its lease, even by a slow clock, from the newest reading with its value that its server can have had."""
    for client in record.clients:
        for poll in record.polls(client):
            cuts = [it for it in record.isolations if it["server"] == poll["server"]]
            informed = min([poll["at"], *(it["from"] for it in cuts if it["from"] < poll["at"] < it["until"])])
            for control in computed(poll):
                times = record.readings.get((client % FEEDERS, round(control["limits"][ROOM])), [])
                count = bisect.bisect(times, informed)
                if not count or control["end"] + CLOCK_ERROR_S > times[count - 1] + LEASE_S:
                    yield poll


def is_a_gap(poll: Event, next_poll: Event) -> bool:
    """By a fast clock."""
    return not any(control["end"] - CLOCK_ERROR_S >= next_poll["at"] for control in computed(poll))


def gaps(record: Record) -> Iterator[Event]:
    """While all is well, every request is answered, and each control lasts until the next poll has brought another."""
    for client, events in record.clients.items():
        yield from (event for event in events if "failed" in event and is_well(record, event["at"], event["at"]))
        for poll, next_poll in pairwise(record.polls(client)):
            if is_well(record, poll["asked"], next_poll["at"]) and is_a_gap(poll, next_poll):
                yield poll | {"next": next_poll["at"]}


def is_well(record: Record, start: float, end: float) -> bool:
    act = record.act_at(start)
    return bool(act["well"] <= start and end <= act["ended"])


def disorder(record: Record) -> Iterator[Event]:
    """No control or default goes back to an older reading or fact, and a client that goes by creation times also takes the newest."""
    for client in record.clients:
        highest: dict[str, float] = defaultdict(float)
        created: dict[str, int] = {}
        for poll in record.polls(client):
            shown = [("default", poll["default"][ERA])]
            shown += [(ROOM, control["limits"][ROOM]) for control in computed(poll)]
            shown += [(ERA, control["limits"][ERA]) for control in standing(poll)]
            new = {it["mrid"]: it["created"] for it in standing(poll) if it["mrid"] not in created}
            latest = max(created.values(), default=0)
            if any(value < highest[name] for name, value in shown) or any(time <= latest for time in new.values()):
                yield poll | {"before": dict(highest), "latest": latest}
            highest.update((name, max(value, highest[name])) for name, value in shown)
            created |= new


def lost_registrations(record: Record) -> Iterator[Event]:
    """A device that has been told that it is registered is on every later list."""
    for events in record.clients.values():
        is_registered = False
        for event in events:
            if is_registered and event.get("listed") is False:
                yield event
            is_registered |= bool(event.get("registered") or event.get("listed"))


def two_servers(record: Record) -> Iterator[Event]:
    """Once a server has answered, none that it has replaced answers a later request."""
    answers = [event for events in record.clients.values() for event in events if "asked" in event]
    first: dict[str, float] = {}
    for event in sorted(answers, key=lambda event: event["at"]):
        own = first.setdefault(event["server"], event["at"])
        if any(own < other < event["asked"] for other in first.values()):
            yield event


PROMISES = [outlasting, gaps, disorder, lost_registrations, two_servers]


def describe(record: Record) -> bool:
    """Prints what each act cost, and says whether every client was controlled after each that it had joined before."""
    counts: dict[str, Counter[str]] = {act["name"]: Counter() for act in record.acts}
    is_whole = True
    for client, events in record.clients.items():
        polls = record.polls(client)
        for event in events:
            counts[record.act_at(event["at"])["name"]].update(event.keys() & {"controls", "failed", "registered"})
        for poll, next_poll in pairwise(polls):
            counts[record.act_at(next_poll["at"])["name"]]["gaps"] += is_a_gap(poll, next_poll)
        served = {record.act_at(poll["at"])["name"] for poll in polls if is_well(record, poll["at"], poll["at"])}
        is_whole &= all(act["name"] in served for act in record.acts if act["began"] > events[0]["at"])
    print("  polls  failed  gaps  registered")
    for name, count in counts.items():
        print(f"{count['controls']:7} {count['failed']:7} {count['gaps']:5} {count['registered']:11}  {name}")
    return is_whole and bool(record.clients)


def forgeries_are_caught(record: Record) -> bool:
    """Each judge must object to one client's record, once that has been changed to break its promise."""
    client = max(record.clients, key=lambda it: len(record.clients[it]))
    events = record.clients[client]
    poll, next_poll = next(
        (one, other)
        for one, other in pairwise(record.polls(client))
        if is_well(record, one["asked"], other["at"]) and computed(one)
    )
    control, place = computed(poll)[0], events.index(poll)
    later = {"client": client, "asked": events[-1]["at"] + 2, "at": events[-1]["at"] + 3, "server": poll["server"]}

    def with_control(**changes: int) -> list[Event]:
        return [*events[:place], poll | {"controls": [control | changes]}, *events[place + 1 :]]

    forgeries = {
        outlasting: with_control(end=int(poll["at"]) + LEASE_S),
        gaps: with_control(end=int(next_poll["at"])),
        disorder: [*events, poll | later | {"controls": [control | {"mrid": "other"}]}],
        lost_registrations: [*events, later | {"listed": False}],
        two_servers: [*events, later | {"server": "other", "at": later["asked"] - 1}, later],
    }

    def objections(promise: Any, events: list[Event]) -> int:
        return len(list(promise(Record({client: events}, record.readings, record.acts, record.isolations))))

    return all(objections(promise, forged) > objections(promise, events) for promise, forged in forgeries.items())


def judge(folder: Path) -> bool:
    record = Record.load(folder)
    is_sound = describe(record)
    if not is_sound:
        print("BROKEN: some client was never served after a fault.")
    for promise in PROMISES:
        broken = sorted(promise(record), key=lambda event: event["at"])
        print(f"{'BROKEN' if broken else 'kept':6} {promise.__doc__}")
        for name, count in Counter(record.act_at(event["at"])["name"] for event in broken).items():
            print(
                f"  {count} times in: {name}\n   ", next(it for it in broken if record.act_at(it["at"])["name"] == name)
            )
        is_sound &= not broken
    if is_sound and not forgeries_are_caught(record):
        print("BROKEN: a judge has passed a forged record.")
        return False
    return is_sound


if __name__ == "__main__":
    sys.exit(not judge(Path(sys.argv[1])))
