"""Overrides, stops and schedules. Each bound and each row is used once, so a write shows which were behind it."""
from bisect import bisect
from functools import cache
from math import inf

from record import Record, Write

from . import changes, lulls
from .revisions import Revision, Revisions, is_numbered_later
from .spans import LEASE_S, last_before, lease_end, leases
from .verdict import Verdict

FAILSAFES, NO_ROW = {"limit": 1.5, "export": 10000}, 20000


def _bound(write: Write) -> float:
    return float(write.failsafe if write.source == "rule" else write.value)


def _wanted(revision: Revision, device: str, output: str) -> float:
    return float(min([FAILSAFES[output], *revision.bounds(device, output)]))


def _settled(record: Record, revisions: Revisions) -> list[tuple[float, int]]:
    """From when every device must have had which revision."""
    return [(-inf, min(revisions)), *((began + lulls.DEADLINE_S, revision.number) for _, revision, began, _ in lulls.each(record, revisions))]


def _show(device: str, output: str, write: Write | None) -> str:
    return f"{device} {output} had " + (f"{write.value}, bounded by {_bound(write)} ({write.source}, version {write.version}, from {write.gateway})" if write else "nothing")


def _forgetful(record: Record) -> list[tuple[str, float, float]]:
    """When a node's disk may lack its overrides: from each harm until it has room, and has had a permit for a second."""
    harms = [event for event in record.of("disk") if event["disk"] not in ("same", "freed")]
    served: dict[str, list[float]] = {harm["node"]: [] for harm in harms}
    for write in (write for writes in record.writes.values() for write in writes if write.numbered and write.gateway in served):
        served[write.gateway].append(write.t)

    def healed(node: str, disk: str, t: float) -> float:
        if disk == "full":
            t = next((it["t"] for it in record.of("disk") if (it["node"], it["disk"]) == (node, "freed") and it["t"] > t), inf)
        return min((it for it in served[node] if it > t + 1), default=inf) + 1

    return [(harm["node"], harm["t"], healed(harm["node"], harm["disk"], harm["t"])) for harm in harms]


def bounds(record: Record, revisions: Revisions, verdict: Verdict) -> None:
    """An override is owed from when the device first shows it, or its command says that it has, until its lift is sent."""
    ordered, settled = list(revisions.values()), _settled(record, revisions)
    sent = [it.sent for it in ordered]
    forgetful = _forgetful(record)
    given = [(it["t"], revisions.lines.get(it["id"]), it["bounds"], set(it["answer"]["confirmations"]["unconfirmed"]))
             for it in record.of("change") if "bounds" in it and it["status"] == 0 and "confirmations" in it["answer"]]

    def judge(device: str, output: str, writes: list[Write]) -> None:
        spans: list[list[float]] = []  # the bound; its first and last revisions; when it was sent, and lifted; from when it is owed
        standing: dict[float, list[float]] = {}
        for revision in ordered:
            now = set(revision.bounds(device, output))
            for most in now - standing.keys():
                spans.append(standing.setdefault(most, [most, revision.number, inf, revision.asked, inf, inf]))
            for most in standing.keys() - now:
                span = standing.pop(most)
                span[2], span[4] = revision.number - 1, revision.asked
        for span in spans:
            span[5] = min([inf, *(t for t, number in settled if number >= span[1]),
                           *(t for t, number, _, unconfirmed in given if number == span[1] and not unconfirmed)])
        for write in writes:
            judge_write(device, output, write, spans)

    def judge_write(device: str, output: str, write: Write, spans: list[list[float]]) -> None:
        if not write.numbered and any(node == write.gateway and since < write.t < until for node, since, until in forgetful):
            return
        bound, least = _bound(write), last_before(settled, write.t, lambda it: it[0])[1]
        if write.gateway in revisions[least].revoked or write.gateway != revisions[least].gateway_of.get(device) and not write.numbered:
            return
        for most, _, _, _, lifted, owed in spans:
            if owed + 0.5 * (not write.numbered) < write.t < lifted:
                verdict.case("P84", "an override holds until it is lifted", max(bound, write.value) <= most, write.t, lambda most=most: f"{_show(device, output, write)}, beyond {most}")
        # An override may act on a device just before a deploy removes it, and be numbered after that.
        if bound < FAILSAFES[output] and device in ordered[bisect(sent, write.t + 1) - 1].gateway_of:
            causes = [span for span in spans if span[0] == bound and span[3] < write.t and least <= span[2]]
            verdict.case("P85", "no bound comes unasked, or back once lifted", causes, write.t, lambda: _show(device, output, write))
            if len(causes) == 1:
                causes[0][5] = min(causes[0][5], write.t)

    for (device, output), writes in record.writes.items():
        if output in FAILSAFES:
            judge(device, output, writes)


def bounds_take_effect(record: Record, revisions: Revisions, verdict: Verdict) -> None:
    def judge(what: str, device: str, output: str, t: float, allowed: list[Revision]) -> None:
        if held := last_before(record.writes.get((device, output), []), t):
            wanted = {_wanted(it, device, output) for it in allowed}
            verdict.case("P86", what, min(wanted) <= _bound(held) <= max(wanted), t, lambda: f"{_show(device, output, held)}, and revision {allowed[0].number} on gives {wanted}")

    asked = {revisions.lines.get(it["id"], 0): it["t"] for it in record.of("change") if it["status"] == 0 and is_numbered_later(it)}
    for device, due, later in changes.reached(record, revisions, asked):
        for output in FAILSAFES:
            judge("an override or a lift is in force within 5 s", device, output, due, later)
    for lull, revision, began, readings in lulls.each(record, revisions):
        for device in readings:
            for output in FAILSAFES:
                for t in (began + lulls.DEADLINE_S, lull["t"]):
                    judge("in a lull, just the saved overrides hold", device, output, t, [revision])


def rows(record: Record, revisions: Revisions, verdict: Verdict) -> None:
    """A gateway must have every save from before its start, and from before the last lull. It may have any that has been sent."""
    ordered, settled, to_unix = list(revisions.values()), _settled(record, revisions), record.setup["unix"]
    sent = [it.sent for it in ordered]
    saves = ordered[-1].envelopes

    @cache
    def row(device: str, second: int, count: int) -> float:
        found = (kw for save in reversed(saves[:count]) for begins, ends, kw in save.get(device, ()) if begins <= second < ends)
        return next(found, None) or NO_ROW

    @cache
    def saved_by(t: float) -> int:
        return len(revisions.at(t).envelopes)

    def is_a_row(device: str, value: float, since: float, until: float, counts: range) -> bool:
        return any(row(device, second, count) == value for count in reversed(counts) for second in range(int(since + to_unix), int(until + to_unix + 0.01) + 1))

    def judge(device: str, write: Write) -> None:
        opened = last_before(record.links[write.gateway], write.t, lambda link: link[0])[0]
        for t, expires in leases(write):
            fewest = max(saved_by(opened - 0.5), len(revisions[last_before(settled, t, lambda it: it[0])[1]].envelopes))
            counts = range(fewest, len(ordered[bisect(sent, t) - 1].envelopes) + 1)
            verdict.case("P87", "a value is a saved row for its time", is_a_row(device, write.value, expires - LEASE_S, t, counts), t, lambda: _show(device, "export", write))

    def judge_held(what: str, device: str, t: float, allowed: list[Revision], may_lapse: bool) -> None:
        held = last_before(record.writes.get((device, "export"), []), t)
        if held and _bound(held) == FAILSAFES["export"]:
            counts = range(len(allowed[0].envelopes), len(allowed[-1].envelopes) + 1)
            is_right = is_a_row(device, held.value, t - LEASE_S, t, counts) if held.source == "rule" and lease_end(held) > t else may_lapse
            verdict.case("P88", what, is_right, t, lambda: f"{_show(device, 'export', held)}, for {row(device, int(t + to_unix), counts[0])}")

    for (device, output), writes in record.writes.items():
        for write in writes if output == "export" else []:
            if write.source == "rule" and _bound(write) == FAILSAFES[output]:
                judge(device, write)
    asked = {it["answer"]["revision"]: it["t"] for it in record.of("change") if it["status"] == 0 and "envelope" in it}
    for device, due, later in changes.reached(record, revisions, asked):
        judge_held("a schedule is in force within 5 s", device, due, later, may_lapse=True)
    for lull, revision, began, readings in lulls.each(record, revisions):
        for device in readings:
            for t in (began + lulls.DEADLINE_S, lull["t"]):
                judge_held("in a lull, each device has its row", device, t, [revision], may_lapse=record.setup["links"] == "harsh")


CHECKS = [bounds, bounds_take_effect, rows]
