"""What only goes forwards: a saved change reaches every device that it can, and no setpoint returns on older readings."""
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from math import inf

from record import Record, Write

from . import reference
from .revisions import Revision, Revisions, is_numbered_later
from .spans import LEASE_S, disturbances, last_before, lease_end, over_voltages, overlaps
from .verdict import Verdict

IN_FORCE_S = 5
SETTLE_S = 3  # A gateway is silent for 2 s after a start, and keepers that are back must elect a leader.
Spans = list[tuple[float, float]]


def _meaning(revision: Revision, device: str, output: str) -> tuple[int, ...] | None:
    """What a `probe` or a `wide` spells out of its revision. Its fail-safe spells out only the first, the edition."""
    feeder = revision.feeder_of.get(device)
    return feeder and (revision.program["edition"], revision.facts.get(("mark", feeder) if output == "probe" else ("cap", ""), 0))


def _outages(record: Record) -> tuple[dict[str, Spans], dict[tuple[str, str], Spans], Spans]:
    """When each node was out of order, when each link was cut or lossy, and when every link was poor."""
    nodes: dict[str, Spans] = disturbances(record)
    links: dict[tuple[str, str], Spans] = defaultdict(list)
    poor: Spans = []
    heals = [event["t"] for event in record.of("links")]
    for event in record.events:
        span = (event["t"], next((t for t in heals if t > event["t"]), inf))
        if event["kind"] == "cut":
            for sender in event["senders"]:
                for receiver in event["receivers"]:
                    links[min(sender, receiver), max(sender, receiver)].append(span)
        elif event["kind"] in ("slow", "queue", "cap"):
            for node in event.get("nodes") or [event.get("node")]:
                nodes[node].append(span)
        elif event["kind"] == "old keys":
            for node in event["nodes"]:
                nodes[node].append((event["t"], next((it["t"] for it in record.of("key") if it["node"] == node and it["t"] > event["t"]), inf)))
        elif event["kind"] == "links" and event["links"] == "harsh":
            poor.append(span)
    return nodes, links, poor


def reached(record: Record, revisions: Revisions, saves: dict[int, float]) -> Iterator[tuple[str, float, list[Revision]]]:
    """Each device that one of those saves, each with its time, can reach, when it is due there, and the revisions from that one on that may then be in force.

    A device counts as reached while its gateway, its pole and the substations are well, and so are the links among them. Any other node may be in any trouble."""
    nodes, links, poor = _outages(record)
    end = record.of("end")[0]["t"]
    for number in sorted(saves.keys() & revisions.keys() - {min(revisions)}):  # The first is a cold start.
        revision, saved = revisions[number], saves[number]
        since, due = saved - SETTLE_S, saved + IN_FORCE_S
        later = [it for it in revisions.values() if it.number >= number and it.asked <= due]
        recent = [revisions.at(since - IN_FORCE_S), *(it for it in revisions.values() if since - IN_FORCE_S <= it.sent <= due)]
        controllers = revision.model["controller"]
        substations = [name for name, row in controllers.items() if row["kind"] == "substation"]
        if due > end or overlaps(poor, since, due) or any(overlaps(nodes[name], since, due) for name in substations):
            continue
        for bus, row in revision.model["bus"].items():
            gateway, path = f"bus/{bus}", [f"bus/{bus}", row["controller"], *substations]
            if (any(overlaps(nodes[name], since, due) or name in later[-1].revoked for name in path)
                    or any(overlaps(links.get((a, b), []), since, due) for a in path for b in path if a < b)):
                continue
            yield from ((device, due, later) for device in revision.members[row["feeder"]] if all(it.gateway_of.get(device) == gateway for it in recent))


def saves_take_effect(record: Record, revisions: Revisions, verdict: Verdict) -> None:
    """From 5 s after a save, a device must hold a value or a fail-safe of that save or a later one."""
    saves = {change["answer"]["revision"] for change in record.of("change") if change["status"] == 0 and not is_numbered_later(change)}
    for device, due, later in reached(record, revisions, {number: revisions.first_known(number) for number in saves}):
        output = "probe" if device.startswith("inverter/") else "wide"
        if held := last_before(record.writes.get((device, output), []), due):
            _judge_held(verdict, f"{device} {output}", held, [_meaning(it, device, output) for it in later], later[0].number, due)


def _judge_held(verdict: Verdict, name: str, held: Write, meanings: list[tuple[int, ...] | None], number: int, due: float) -> None:
    has: tuple[int, ...]
    if held.source == "rule" and lease_end(held) > due:
        code = reference.decode(held.value)
        has = (code.edition, code.fact)
    else:
        has = (-round(held.failsafe if held.source == "rule" else held.value),)
    verdict.case("P83", "a saved change is in force within 5 s", any(it and it[:len(has)] == has for it in meanings), due,
                 lambda: f"{name} still had {held.value} ({held.source}, revision {held.revision}) 5 s after revision {number} was saved")


def stamps_return(record: Record, revisions: Revisions, verdict: Verdict) -> None:
    """A stamp is used once. So a `probe` that has given way to one from as many readings, all younger, can come back only on the old ones.

    That holds within one feeder, and not of a stamp that is still being sent. While the readings stand still, a higher one is no younger."""
    last_sent: dict[float, float] = {}
    for sample in (it for samples in record.samples.values() for it in samples):
        for stamp in {columns[1] for device, columns in sample.values.items() if not device.startswith("relay/")}:
            last_sent[stamp] = max(sample.taken, last_sent.get(stamp, 0))

    def feeder(device: str, write: Write) -> object:
        return write.revision in revisions and revisions[write.revision].feeder_of.get(device)

    for (device, output), writes in record.writes.items():
        left: set[float] = set()
        standing: dict[float, Write] = {}
        for write in (it for it in writes if output in ("probe", "wide") and it.source == "rule"):
            _judge_return(verdict, f"{device} {output}", write, write.value not in left)
            code = reference.decode(write.value)
            for value in list(standing):
                old = reference.decode(value)
                is_older = old.stamp < code.stamp and last_sent.get(old.stamp, 0) < write.t
                if is_older and old.tally % 100 >= code.tally % 100 and feeder(device, standing[value]) == feeder(device, write):
                    left.add(standing.pop(value).value)
            left.discard(write.value)  # It counts once.
            standing[write.value] = write


def _judge_return(verdict: Verdict, name: str, write: Write, is_kept: bool, what: str = "no value returns on older readings") -> None:
    verdict.case("P4", what, is_kept, write.t, lambda: f"{name} went back to {write.value} (revision {write.revision}, from {write.host})")


def releases_return(record: Record, revisions: Revisions, verdict: Verdict) -> None:
    """A `limit` that was cut goes back to the rating only once an over-voltage has ended, and once for each. Else that is on older readings."""
    over = over_voltages(record)
    exempt = {f"inverter/{key}" for revision in revisions.values() for fact, key in revision.facts if fact == "exempt"}
    for (device, output), writes in record.writes.items():
        homes = {revision.feeder_of.get(device) for revision in revisions.values()}
        if output != "limit" or device in exempt or len(homes) != 1:
            continue
        (feeder,) = homes
        if len({frozenset(it for it in revision.members[feeder] if it.startswith("bus/")) for revision in revisions.values()}) > 1:
            continue  # A bus that leaves the grid takes its over-voltage along.
        ends, rated = sorted(spell[4] for spell in over[feeder]), revisions.at(0).row(device)["rated_kw"]
        for cut, release in pairwise(it for it in writes if it.source == "rule" and not it.is_stopped):
            if cut.value < rated == release.value:
                ends = [end for end in ends if end >= cut.t - 2 * LEASE_S]
                has_ended = bool(ends) and ends[0] <= release.t
                _judge_return(verdict, f"{device} limit", release, has_ended, "no cut is lifted on older readings")
                ends = ends[has_ended:]


CHECKS = [saves_take_effect, stamps_return, releases_return]
