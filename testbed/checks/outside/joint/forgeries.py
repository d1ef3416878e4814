"""Shows that the judge can fail. Each forgery changes one thing in a record, and its promise must then be broken more often."""

from collections.abc import Callable
from itertools import pairwise

from .judge import ACTIVE, Record, verdict_on, watts
from .model import SAVED, Event, Spelt


def prove(record: Record) -> bool:
    def limit(program: str) -> tuple[Event, Event]:
        """Two limits in a row from that program, from the middle of the run."""
        pairs = [
            (old, new)
            for _, writes in record.limits()
            for old, new in pairwise(writes)
            if all((spelt := Spelt.of(it["value"])) and spelt.program == program for it in (old, new))
        ]
        return pairs[len(pairs) // 2]

    def poll(suits: Callable[[Event], object]) -> Event:
        return next(it for polls in record.polls.values() for it in polls[len(polls) // 2 :] if suits(it))

    def longer(write: Event) -> Event:
        return {"leases": [(write["t"], write["t"] + 90)]}

    (old, new), billed = limit("main"), limit("billing")[1]
    computed = poll(lambda it: it["controls"][1:] and watts(it["controls"][0]["limits"]) > 1000)
    coming = next(
        it
        for it in poll(lambda it: any(c["status"] < ACTIVE and watts(c["limits"]) for c in it["controls"]))["controls"]
        if it["status"] < ACTIVE
    )
    saved = next(it for it in reversed(record.of("change")) if it["status"] == SAVED)
    shown = next(
        writes[-1] for (_, output), writes in record.writes.items() if output == "tally" and writes[-1]["value"] > 1
    )
    forgeries: list[tuple[str, str, Event, Event]] = [
        ("P1", "lulls", record.of("lull")[-1], {"right": {}}),
        ("P3", "saves", saved, {"id": "other"}),
        ("P4", "order", new, {"version": old["version"] - 1}),
        ("P8", "contents", new, {"value": new["value"] + 50_000}),
        ("P44", "stores", shown, {"value": 0}),
        ("P60", "saves", next(it for it in record.of("dialled") if not it["exception"]), {"exception": 4}),
        ("P61", "others", next(it for it in reversed(record.of("polled")) if it["stamp"]), {"stamp": 1}),
        ("P97", "contents", new, {"value": new["value"] // 1}),
        ("P103", "claims", new, {"failsafe": 99e6}),
        ("P104", "claims", new, longer(new)),
        ("P109", "contents", new, longer(new)),
        ("P113", "contents", billed, longer(billed)),
        ("P115", "controls", computed["controls"][0], {"end": computed["at"] + 90}),
        ("P116", "controls", computed, {"default": {}}),
        ("P117", "controls", coming, {"end": coming["end"] + 60}),
        ("P118", "controls", computed, {"controls": computed["controls"][::-1]}),
    ]

    def count(promise: str, check: str) -> int:
        return sum(n for (it, _), n in verdict_on(record, check).broken().items() if it == promise)

    missed = []
    for promise, check, event, changes in forgeries:
        truth, honest = dict(event), count(promise, check)
        event.update(changes)
        missed += [promise] * (count(promise, check) <= honest)
        event.update(truth)
    print(f"The judge noticed {len(forgeries) - len(missed)} of {len(forgeries)} forgeries.", *missed)
    return not missed
