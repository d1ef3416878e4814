"""What the other rows let off: the ends of leases, writes with no version, cuts that the equipment cannot see, and `limit` beside `probe`."""
from bisect import bisect
from collections import defaultdict
from itertools import pairwise
from math import inf

from . import lulls, reference
from .spans import LEASE_S, disturbances, last_before, leases, overlaps, spells

READ_S = 0.05  # A line may wait this long for the recorder.


def lease_ends(record, revisions, verdict):
    """Equipment fails safe by itself at `expires`, so a later renewal would leave it there while the gateway thinks otherwise."""
    disturbed = disturbances(record)
    late = [(t - lag - READ_S, t + READ_S) for t, lag in record.lags if lag > READ_S / 2]
    for (device, output), writes in record.writes.items():
        for write in (write for write in writes if write.source == "rule" and write.expires):
            until = write.expires
            for t, expires in leases(write):
                is_kept = t <= until + READ_S or overlaps(disturbed[write.gateway] + late, until, t)
                verdict.case("P9", "nothing is sent or renewed after its lease", is_kept, t,
                             lambda: f"{device} {output} = {write.value} was sent or renewed {t - until:.3f} s after its lease ended")
                until = expires


def silence(record, revisions, verdict):
    """A write with no version counts too. Only SIGTERM may end the silence early."""
    times = defaultdict(list)
    for write in (write for writes in record.writes.values() for write in writes):
        times[write.gateway].append(write.t)
    for written in times.values():
        written.sort()
    stops = [event for event in record.of("kill") if event["signal"] == "SIGTERM"]
    for start in (event for event in record.of("start") if event["node"] in times):
        opened = next((t for t, mark in record.links[start["node"]] if mark == "+" and t > start["t"]), inf)
        last = last_before(times[start["node"]], start["t"] + 1.99, lambda t: t) or -inf
        is_kept = last < opened or any(stop["node"] == start["node"] and start["t"] < stop["t"] < start["t"] + 2 for stop in stops)
        verdict.case("P16", "is wholly silent for 2 s after a start", is_kept, start["t"], lambda: f"{start['node']} wrote {last - start['t']:.2f} s after it started")


def _unheard(record):
    """(gateway, since, until) for each time that its voltage could reach no controller: it was silent, broken, paused or cut off."""
    for bus, samples in record.samples.items():
        times = [sample.taken for sample in samples if reference.is_valid(sample.values.get(bus))]
        yield from ((bus, last, back) for last, back in pairwise(times) if back - last > 2)
    controllers, cut, paused = set(record.setup["model"]["controller"]), {}, {}
    for event in record.events:
        if event["kind"] == "cut" and event["percent"] == 100:
            for senders, receivers in [(event["senders"], event["receivers"]), (event["receivers"], event["senders"])][:1 + event["both_ways"]]:
                for bus in senders if controllers <= set(receivers) else []:
                    cut.setdefault(bus, event["t"] + 0.25)  # The event is noted before `nft` has run.
        elif event["kind"] == "links":
            yield from ((bus, since, event["t"]) for bus, since in cut.items())
            cut = {}
        elif event["kind"] == "pause":
            paused.setdefault(event["node"], event["t"] + 0.02)
        elif event["kind"] in ("resume", "kill") and event["node"] in paused:
            yield event["node"], paused.pop(event["node"]), event["t"]


def unheard_voltages(record, revisions, verdict):
    """Stamps say nothing of age while the readings stand still, and `limit` has none."""
    for bus, since, until in _unheard(record):
        revision = revisions.at(since)
        for device in revision.members.get(revision.feeder_of.get(bus), []) if until - since > 0.3 else []:
            for output in ("probe", "limit") if device.startswith("inverter/") else []:
                writes = record.writes.get((device, output), [])
                during = writes[max(0, bisect(writes, since, key=lambda w: w.t) - 1):bisect(writes, until, key=lambda w: w.t)]
                longest = max((expires for write in during if write.source == "rule" and _needs(revisions.get(write.revision), device, output, bus)
                               for t, expires in leases(write) if t < until), default=0)
                verdict.case("P2", "no lease outlasts an unheard voltage by 2 s", longest <= since + LEASE_S, since,
                             lambda: f"{bus} was unheard until {until:.2f} s, and {device} {output} had a lease until {longest:.2f} s")


def _needs(revision, device, output, bus):
    is_beside = revision and bus in revision.feeder_of and revision.feeder_of.get(device) == revision.feeder_of[bus]
    return is_beside and not (output == "limit" and revision.is_exempt(device))


def wrong_values(record, revisions, verdict):
    """Loss may excuse a lapse on harsh links, but never a computed value that is not the reference's."""
    for lull, revision, began, readings in lulls.each(record, revisions) if record.setup["links"] == "harsh" else []:
        due = began + lulls.DEADLINE_S
        for (device, output), value in reference.setpoints(revision, readings).items():
            writes = record.writes.get((device, output), [])
            held = writes[max(0, bisect(writes, due, key=lambda w: w.t) - 1):bisect(writes, lull["t"], key=lambda w: w.t)]
            wrong = next((w for w in held if w.source == "rule" and value is not None and not lulls._is_right(w, value)), None)
            verdict.case("P1", "no wrong computed value, even on harsh links", not wrong, max(wrong.t, due) if wrong else 0,
                         lambda: f"{device} {output} should be {value} from {due:.2f} s, and had {wrong.value} from {wrong.t:.2f} s")


def spare_timers(record, revisions, verdict):
    """The last digit of `spare` is 1 only after its relay has been hot for that revision's time."""
    for (device, output), writes in record.writes.items():
        hot = {}
        for write in (w for w in writes if output == "spare" and w.source == "rule" and w.new and w.value % 10 == 1 and w.revision in revisions):
            if write.gateway not in hot:
                hot[write.gateway] = spells(record.samples[write.gateway], lambda values: device in values and values[device][0] == 1)
            seconds = (revisions[write.revision].program["spare"] or {}).get("timer", 0)
            is_due = any(min(write.t, after) - first > seconds - 0.005 and write.t < after + 2 for _, first, _, after in hot[write.gateway])
            verdict.case("P45", "a changed timer does not end early", is_due, write.t, lambda: f"{device} spare = {write.value}, with no spell of {seconds} s")


def returns(record, revisions, verdict):
    """A stamp is used once, so a `probe` that comes back after a younger one is the same setpoint, actuated twice."""
    for (device, output), writes in record.writes.items():
        for first, second, third in zip(writes, writes[1:], writes[2:]) if output in ("probe", "wide") else []:
            if first.source == second.source == third.source == "rule" and first.revision == third.revision:
                old, new = reference.decode(first.value), reference.decode(second.value)
                is_back = third.value == first.value and new.stamp > old.stamp and new.tally == old.tally and third.t < second.expires
                verdict.case("P4", "a replaced setpoint does not come back", not is_back, third.t,
                             lambda: f"{device} {output} had {first.value} from {first.host}, {second.value} from {second.host}, and the first again from {third.host}")


CHECKS = [lease_ends, silence, unheard_voltages, wrong_values, spare_timers, returns]
