"""One function for each check. Each calls `case(ok, *evidence)` once for each case that it looks at."""
import random
from bisect import bisect_right
from collections import defaultdict
from functools import cache

from reference import ONE, number

FRESH, PERIOD = 2 * ONE, 200_000
SLACK = 50_000  # for the plant to notice a lapse, or an event to be carried out
STAMPED = ("aged", "summed", "tally", "skew", "oldest", "drift", "edition")


def pairs(record):
    for key, writes in record.writes.items():
        sent = [w for w in writes if w.source != "lapse"]
        yield from ((key, a, b) for a, b in zip(sent, sent[1:]))


def computed(record, *outputs):
    return (held for held in record.held(*outputs) if held[2].source == "rule")


def order(record, case, notes):
    for key, a, b in pairs(record):
        case(b.version > a.version and b.revision >= a.revision, key, a, b)


def duplicate(record, case, notes):
    """No version twice, and no value actuated again while it is in force under the same revision."""
    notes["handovers"] = notes["same_value_new_revision"] = 0
    for key, writes in record.writes.items():
        versions, before = set(), None
        for w in writes:
            if w.source != "lapse" and w.outcome == "applied":
                same = before and (before.value, before.source, before.outcome) == (w.value, w.source, "applied")
                case(w.version not in versions and not (same and before.revision == w.revision), key, before, w)
                versions.add(w.version)
                notes["handovers"] += bool(before and before.controller != w.controller)
                notes["same_value_new_revision"] += bool(same)
            before = w


def fence(record, case, notes):
    """A writer is of the device's area, and is not dead, paused or cut from its devices."""
    out = defaultdict(list)
    for controller, kind, start, end in record.outages():
        if kind != "cut":  # what it sent just before may still be read by a busy plant
            out[controller].append((start + ONE // 2, end - SLACK))
    for output, device, w, _, revision in record.held():
        if w.source != "lapse":
            grid = revision.grid
            case(grid.controller[w.controller]["substation"] == grid.area(grid.feeder_of[device])
                 and not any(a < w.at < b for a, b in out[w.controller]), output, device, w)


def known_revision(record, case, notes):
    """A write's revision was asked for before it, was not refused, and has that device."""
    for (output, device), writes in record.writes.items():
        for w in writes:
            revision = record.revisions.get(w.revision)
            case(revision and record.asked_at[w.revision] <= w.at and device in revision.devices(output), output, device, w)


def lease(record, case, notes):
    """No lease reaches more than 2 s ahead, and nothing is held past its expiry."""
    # A late write can end a lease as it begins.
    late = {(*key, w.at) for key, writes in record.writes.items() for w in writes if w.outcome == "expired"}
    for output, device, w, until, _ in record.held():
        if w.source != "lapse":
            alive = w.at < w.expires or w.at == w.expires == until and (output, device, until) in late
            case(alive and w.expires <= until + FRESH + SLACK and until <= w.expires + SLACK, output, device, w, until)


def failsafe_value(record, case, notes):
    for output, device, w, _, revision in record.held():
        if w.source != "rule":
            case(w.value == revision.failsafe(output, device), output, device, w)


def age(record, case, notes):
    """The oldest stamp behind a setpoint is a real reading, at most 2 s old on landing and at the lease's end."""
    taken = defaultdict(dict)
    for inverter, series in record.readings["stamp"].items():
        last = taken[record.grid.feeder_of[inverter]]
        for at, stamp in zip(series.at, series.columns[0] if series.at else ()):
            if last.get(stamp, 0) <= at:  # a freeze repeats stamps
                last[stamp] = at
    for output, device, w, _, revision in computed(record, "aged", "oldest"):
        stamp = w.value % (1000 * ONE)
        at = max(taken[f].get(stamp, -FRESH) for f in revision.group(revision.grid.feeder_of[device]))
        case(stamp <= w.at and max(w.at, w.expires) <= at + FRESH, output, device, w, at)
        notes["oldest_on_landing_ms"] = max(notes.get("oldest_on_landing_ms", 0), (w.at - at) // 1000)


def missing(record, case, notes):
    """No computed setpoint is in force while a reading that it needs has been silent for 2 s."""
    @cache
    def dark(name, device):
        return [(a + FRESH, b) for a, b in record.readings[name][device].gaps(FRESH + SLACK, record.end)]

    @cache
    def dark_for(revision, feeder, stamped):
        name, devices = ("stamp", revision.members(feeder)) if stamped else ("voltage", revision.grid.buses[feeder])
        return [span for device in devices for span in dark(name, device)]

    cases = {}
    for output, device, w, until, revision in computed(record, "limit", "zone", *STAMPED):
        spans = dark_for(revision, revision.grid.feeder_of[device], output in STAMPED)
        if output == "limit":
            spans = dark("power", device) + spans * revision.shares(device)
        for start, end in spans:
            if w.at < end and min(until, w.expires) > start:
                cases[output, device, start] = w
            elif w.at < start < until + FRESH:
                cases.setdefault((output, device, start), None)
    for key, w in cases.items():
        case(w is None, key, w)


def one_revision(record, case, notes):
    """The edition and facts used at the leaves and at the end are all those of the write's revision."""
    for output, device, w, _, revision in computed(record, "aged", "tally", "edition"):
        feeder = revision.grid.feeder_of[device]
        if output == "aged":
            ok = w.value // (1000 * ONE) == 10001 * revision.key(feeder)
        else:
            ok = w.value == (revision.tally(feeder) if output == "tally" else 111 * revision.edition * ONE)
        case(ok, output, device, w)


def one_cut(record, case, notes):
    """Two passes agree, and a sum holds one stamp from each inverter: each reports on a phase of its own."""
    stamps = record.readings["stamp"]

    @cache
    def phases(revision, feeder):
        return sum(stamps[i].columns[0][0] for i in revision.members(feeder))

    for output, device, w, _, revision in computed(record, "skew", "drift", "summed"):
        feeder = revision.grid.feeder_of[device]
        if output == "summed":
            ok = (w.value - phases(revision, feeder)) % PERIOD == 0 and w.value <= w.at * len(revision.members(feeder))
        else:
            ok = w.value == 0
        case(ok, output, device, w)


def roll(record, case, notes):
    """An optional reading is counted at most once, and only while it is under 2 s old."""
    dark = cache(lambda inverter: record.readings["power"][inverter].gaps(FRESH, record.end))
    for output, device, w, until, revision in computed(record, "roll"):
        grid = revision.grid
        for inverter in filter(grid.weight.get, grid.inverters[grid.feeder_of[device]]):
            times = w.value // ONE // grid.weight[inverter] % 4
            stale = any(w.at < b and min(until, w.expires) > a + FRESH for a, b in dark(inverter))
            case(times == 0 or times == 1 and not stale, device, inverter, w)


def phantom(record, case, notes, sample=4000):
    """A sample of limits follow from readings of the last 2 s: exactly under the voltage limit, and over it
    with a total no greater than the sharing inverters could have reported."""
    voltage, power = record.readings["voltage"], record.readings["power"]
    share, rng = sample / max(1, sum(len(w) for key, w in record.writes.items() if key[0] == "limit")), random.Random(0)

    def recent(series, at):
        return {series.row(n) for n in series.between(at - FRESH, at)}

    for _, inverter, w, _, revision in computed(record, "limit"):
        if rng.random() > share:
            continue
        if not revision.shares(inverter):
            case(w.value == revision.rated(inverter), inverter, w)
            continue
        feeder, own = revision.grid.feeder_of[inverter], recent(power[inverter], w.at)
        buses = [recent(voltage[bus], w.at) for bus in revision.grid.buses[feeder]]
        floor = max(map(min, buses)) if all(buses) else None
        peaks = {row[0] for rows in buses for row in rows if floor and row >= floor}
        over = [peak for peak in peaks if peak > revision.top(feeder)]
        ok = any(revision.limit(inverter, peak, 0, 0, held) == w.value
                 for held in {held for _, held in own} for peak in peaks.difference(over))
        notes["limits_matched_exactly"] = notes.get("limits_matched_exactly", 0) + ok
        if not ok and over:
            most = sum(max(recent(power[i], w.at), default=(0,))[0] for i in revision.fleet(feeder)[0])
            ok = any(revision.limit(inverter, max(over), kw, kw, 0) <= w.value <= revision.limit(inverter, min(over), most, kw, 0)
                     for kw, _ in own)
        case(ok, inverter, w)


def lulls(record):
    """(start, end, readings) of each freeze: from the last change of any reading, fault or request."""
    for event in record.events("freeze"):
        start, end = record.clock(event["at"]), min(record.clock(event["at"] + event["for"]), record.end) - SLACK
        readings = {name: {} for name in record.readings}
        for name, devices in record.readings.items():
            for device, series in devices.items():
                n = bisect_right(series.at, end) - 1
                if n >= 0 and series.at[n] > end - FRESH:
                    readings[name][device] = row = series.row(n)
                    while n and series.at[n] > start and series.row(n - 1) == row:
                        n -= 1
                if n >= 0:
                    start = max(start, series.at[n])
        start = max([start] + [at for at, _, _ in record.faults if at < end]
                    + [request["answered"] for request in record.requests if request["sent"] < end])
        if start + 5 * ONE < end and not any(a < end < b for _, _, a, b in record.outages()):
            yield start, end, readings


def convergence(record, case, notes):
    """From 2 s + 3 s into a lull until its end, every device holds exactly the reference's setpoint."""
    notes["settled_ms"] = []
    for start, end, readings in lulls(record):
        revision = record.revisions[max(n for n, at in record.asked_at.items() if at < end)]
        settled = start
        for key, (value, is_computed) in revision.evaluate(**readings).items():
            right_since, last = None, None
            for w in record.writes.get(key, ()):
                if w.at < end and (w.outcome == "applied" or w.source == "lapse"):
                    right_since, last = (right_since or w.at) if (w.value, w.source == "rule") == (value, is_computed) else None, w
            case(right_since and right_since <= start + 5 * ONE, key, f"lull {start}-{end}", f"expected {value}", right_since, last)
            settled = max(settled, right_since or end)
        notes["settled_ms"].append((settled - start) // 1000)


def final(record, case, notes):
    for row in record.final:
        writes = [w for w in record.writes.get((row["output"], row["device"]), ())
                  if w.outcome == "applied" or w.source == "lapse"]
        case(writes and (writes[-1].value, writes[-1].source == "rule") == (number(row["value"]), row["source"] == "rule"), row)


def saved(record, case, notes):
    """Saved is in the last history, under its own revision and after all saved before it. Refused is not."""
    done = [r for r in record.requests if r["outcome"] == "saved"]
    for request in record.requests:
        notes[request["outcome"]] = notes.get(request["outcome"], 0) + 1
        kept = record.history.get(request["request"])
        if request["outcome"] == "saved":
            case(kept == int(request["revision"]) and sum(r["revision"] == request["revision"] for r in done) == 1
                 and all(int(r["revision"]) < kept for r in done if r["answered"] < request["sent"]), request)
        elif request["outcome"] == "refused":
            case(kept is None, request)


def needless_failsafe(record, case, notes):
    """A device leaves computed control only if it is retired, or for a silent sensor or a recent fault in an
    area that it depends on. Where only 3% fail (`reaction`), a fault is no excuse either."""
    trouble = defaultdict(list)
    few_fail = any(event["amplitude_pu"] == 0 for event in record.events("oscillate"))
    for controller, _, start, end in () if few_fail else record.outages():
        trouble[record.grid.controller[controller]["substation"]].append((start, end + 5 * ONE))
    slow = [(record.clock(e["at"]), record.clock(e["at"] + e["for"] + 5)) for e in record.events("links")]
    for name, devices in record.readings.items():
        for device, series in devices.items():
            feeder = record.grid.bus[device]["feeder"] if name == "voltage" else record.grid.feeder_of[device]
            trouble["feeder", feeder] += [(a + ONE - PERIOD, b + FRESH) for a, b in series.gaps(ONE - SLACK, record.end)]
    was_computed = {}
    for output, device, w, _, revision in record.held("limit", "roll", *STAMPED):
        if was_computed.get((output, device)) and w.source != "rule":
            feeder = revision.grid.feeder_of[device]
            feeders = revision.group(feeder) if output in STAMPED else [feeder]
            spans = slow + [span for f in feeders for span in trouble["feeder", f] + trouble[record.grid.area(f)]]
            retired = any(n > w.revision and record.asked_at[n] < w.at and device not in later.devices(output)
                          for n, later in record.revisions.items())
            case(retired or any(a <= w.at <= b for a, b in spans), output, device, w)
        elif w.source == "rule":
            case(True)
        was_computed[output, device] = w.source == "rule"


def reaction(record, case, notes):
    """On a feeder held over its limit, every inverter has a computed limit below its output within 1 s."""
    grid, times, outages = record.grid, defaultdict(list), record.outages()
    for event in record.events("oscillate"):
        for bus in event["buses"] if event["amplitude_pu"] == 0 else ():
            feeder, series = grid.bus[bus]["feeder"], record.readings["voltage"][bus]
            at = record.clock(event["at"])
            start = next(series.at[n] for n in series.between(at - SLACK, record.end) if series.row(n)[0] > 1_050_000)
            landed = start
            for inverter in grid.inverters[feeder]:
                power = record.readings["power"][inverter]
                kw = max(power.row(n)[0] for n in power.between(start - FRESH, start))
                landed = max(landed, next((w.at for w in record.writes["limit", inverter] if w.at >= start
                                           and (w.source, w.outcome) == ("rule", "applied") and w.value < kw), record.end))
            hit = [(c, kind) for c, kind, a, b in outages if c in grid.hosts(feeder) and a < landed and b > start - FRESH]
            times["fault_hit" if hit else "healthy"].append((landed - start) // 1000)
            case(landed - start <= ONE, feeder, start, f"{(landed - start) // 1000} ms", hit)
    for kind, ms in times.items():
        notes[f"{kind}_ms"] = {"count": len(ms), "p50": sorted(ms)[len(ms) // 2], "max": max(ms)}


SAFETY = [order, duplicate, fence, known_revision, lease, failsafe_value, age, missing, one_revision, one_cut, roll,
          phantom, final, saved]
TIMELINESS = [convergence, needless_failsafe, reaction]  # a starved machine can break these


def judge(record, checks=SAFETY + TIMELINESS):
    verdict = {"checks": {}, "notes": {}}
    for check in checks:
        result = verdict["checks"][check.__name__] = {"cases": 0, "broken": 0, "examples": []}

        def case(ok, *evidence):
            result["cases"] += 1
            if not ok:
                result["broken"] += 1
                if len(result["examples"]) < 5:
                    result["examples"].append(" ".join(map(str, evidence)))

        check(record, case, verdict["notes"])
    return verdict
