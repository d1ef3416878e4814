"""What must be true while the rig says that it is `serving`: when nothing has failed, or only what the promise allows."""
from bisect import bisect
from itertools import islice
from math import inf

from .reference import decode
from .spans import last_before, over_voltages


def reactions(record, revisions, verdict):
    """From a voltage that goes over the limit and stays there, to the cut at the last of its feeder's inverters."""
    over, times = over_voltages(record), []
    ever_exempt = {f"inverter/{key}" for revision in revisions.values() for fact, key in revision.facts if fact == "exempt"}
    for window in (window for window in record.of("serving") if window["fast"]):
        for feeder in over.keys() - set(window["spared"]):
            for bus, _, began, last, _ in over[feeder]:
                revision = revisions.at(began)
                if window["since"] <= began <= window["t"] - 1 and last - began > 1 and bus in revision.feeder_of:
                    inverters = [d for d in revision.members[feeder] if d.startswith("inverter/") and d not in ever_exempt]
                    if any(write and write.is_stopped for write in (last_before(record.writes.get((d, "limit"), []), began) for d in inverters)):
                        continue
                    took, slowest = max(((_cut_after(record, revision, device, began) - began, device) for device in inverters), default=(0, ""))
                    times.append(took)
                    verdict.case(window["fast"], "a cut lands within 1 s", took <= 1, began,
                                 lambda: f"{bus} went over its limit, and {slowest} was cut {took:.2f} s later")
    if times:
        times.sort()
        verdict.notes.append(f"Seconds from an over-voltage to its last cut: median {times[len(times) // 2]:.2f}, worst {times[-1]:.2f}.")


def _cut_after(record, revision, device, t):
    writes, rated = record.writes.get((device, "limit"), []), revision.row(device)["rated_kw"]
    later = islice(writes, bisect(writes, t, key=lambda write: write.t), None)
    return next((write.t for write in later if write.source == "rule" and write.value < rated), inf)


def steadiness(record, revisions, verdict):
    for window in (window for window in record.of("serving") if window["steady"]):
        for device, feeder in revisions.at(window["since"]).feeder_of.items():
            for output in ("probe", "limit", "wide", "spare", "export"):
                writes = record.writes.get((device, output))
                if writes and feeder not in window["spared"] and (output != "spare" or revisions.at(window["since"]).program.get("spare")):
                    lost = next((write for write in _in_force(writes, window) if write.source != "rule"), None)
                    back = lost and next((write.t for write in writes if write.t > lost.t and write.source == "rule"), inf)
                    verdict.case(window["steady"], "causes no fail-safe", not lost, max(lost.t, window["since"]) if lost else 0,
                                 lambda: f"{device} {output} was in fail-safe for {back - lost.t:.2f} s ({lost.source}, revision {lost.revision})")


def completeness(record, revisions, verdict):
    """An inverter's reading is optional, so a value can leave it out with no fail-safe. None may while its gateway is well."""
    for window in (window for window in record.of("serving") if window["steady"]):
        for device, feeder in revisions.at(window["since"]).feeder_of.items():
            for output in ("probe", "wide")[:1 if window["spared"] else 2]:
                writes = record.writes.get((device, output))
                if writes and feeder not in window["spared"]:
                    lacking = lambda write: decode(write.value).tally % (100 if output == "probe" else 10000) - 1
                    short = next((write for write in _in_force(writes, window) if write.source == "rule" and lacking(write) > 0), None)
                    verdict.case(window["steady"], "leaves out no sound reading", not short, max(short.t, window["since"]) if short else 0,
                                 lambda: f"{device} {output} lacked {lacking(short)} readings (revision {short.revision}, from {short.host})")


def _in_force(writes, window):
    return writes[max(0, bisect(writes, window["since"], key=lambda w: w.t) - 1):bisect(writes, window["t"], key=lambda w: w.t)]


def processes(record, revisions, verdict):
    for event in record.of("start") + record.of("exit"):
        verdict.case("P67", "no node ends unasked", event["kind"] == "start", event["t"], lambda: f"{event['node']} ended: {event['status']}")
    for event in record.of("change") + record.of("read"):
        verdict.case("P67", "no command hangs or crashes", event["status"] in (0, 1, 3), event["t"],
                     lambda: f"`{' '.join(event['words'])}` ended with {event['status']}: {event['error']}")


def wrong_lines(record, revisions, verdict):
    """That they had no effect is judged by P7, since each holds a voltage that never was."""
    for gateway in record.wrong_lines.keys() | record.errors.keys():
        sent, errors = record.wrong_lines[gateway], record.errors[gateway]
        was_closed = any(0 < t - at < 1 for t, _ in record.links[gateway] for at in sent)
        verdict.case("P64", "each wrong line, and no other, gets an error", len(errors) == len(sent) and not was_closed, (sent or errors[0])[0],
                     lambda: f"{gateway} was sent {len(sent)}, and answered {errors[:8]}")
