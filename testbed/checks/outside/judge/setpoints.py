"""What must be true of every write, whatever has failed."""
from bisect import bisect
from collections import defaultdict
from functools import cache
from itertools import pairwise
from math import inf

from . import reference
from .spans import LEASE_S, disturbances, last_before, lease_end, leases, over_voltages, overlaps

LATE_S = 0.25  # How late a gateway that shares its cores may be with a lapse.
RESTART_S = 3  # The 2 s for which a gateway may wait after a start, and 1 s more.


def _computed(record, *outputs):
    for (device, output), writes in record.writes.items():
        if output in outputs:
            yield from ((device, output, write) for write in writes if write.source == "rule")


def probes(record, revisions, verdict):
    """Reads the age, the edition, the facts and the members out of each `probe` and `wide`."""
    taken, disturbed = defaultdict(dict), disturbances(record)  # stamp -> gateway -> when it was last sent
    for gateway, samples in record.samples.items():
        for sample in samples:
            for device, columns in sample.values.items():
                if not device.startswith("relay/"):
                    taken[columns[1]][gateway] = sample.taken
                    break
    weight = cache(lambda number, feeder, without=(): reference.weight(revisions[number], feeder, without))
    for device, output, write in _computed(record, "probe", "wide"):
        code, revision = reference.decode(write.value), revisions.get(write.revision)
        say = lambda text: lambda: f"{device} {output} = {write.value} (revision {write.revision}, from {write.host}) {text}"
        verdict.case("P2", "comes from one edition of the program", not code.mixed, write.t, say("mixes editions"))
        is_saved = revision and revision.sent <= write.t and revision.gateway_of.get(device) == write.gateway
        verdict.case("P8", "names a saved revision that has the device", is_saved, write.t, say("names one that was not"))
        if not is_saved:
            continue
        feeder = revision.feeder_of[device]
        wanted = (revision.program["edition"], revision.facts.get(("mark", feeder) if output == "probe" else ("cap", ""), 0),
                  weight(write.revision, feeder) if output == "probe" else code.tally // 100)
        has = (code.edition, code.fact, code.tally // 100)
        is_right = has == wanted or has == (*wanted[:2], weight(write.revision, feeder, revision.moving))
        verdict.case("P8", "has that revision's program, facts and grid", is_right, write.t, say(f"should have edition, fact and weight {wanted}"))
        is_wide = output == "wide" and revision.program["whole_grid"]
        last = max((t for gateway, t in taken[code.stamp].items() if is_wide or revision.feeder_of.get(gateway) == feeder), default=None)
        verdict.case("P7", "is one cut of real readings, each counted once",
                     last and code.stamp / 100 < write.t and not code.torn and code.tally % (100 if output == "probe" else 10000) > 0,
                     write.t, say(f"is not: {code}"))
        if last is None:
            continue
        if not overlaps(disturbed[write.gateway], write.t - 0.5, write.t):
            verdict.case("P2", "arrives within 2 s of its oldest reading", write.t - last <= LEASE_S + 0.05, write.t, say(f"rests on {last:.2f} s"))
        for t, expires in leases(write):
            verdict.case("P9", "lease ends within 2 s of its oldest reading", expires <= min(t, last) + LEASE_S, t,
                         say(f"rests on {last:.3f} s, and lasts until {expires:.3f} s"))


def cuts(record, revisions, verdict):
    """A `limit` is a cut only if some fresh reading was over the limit, and no cut only if every bus had one that was not."""
    over = over_voltages(record)
    near = cache(lambda feeder, second: [s for s in over[feeder] if s[1] < second + 1 and s[4] > second - 3])
    for device, _, write in _computed(record, "limit"):
        revision = revisions.get(write.revision)
        if revision and device in revision.feeder_of and not write.is_stopped:
            is_cut = write.value < revision.row(device)["rated_kw"]
            for t, expires in leases(write):
                spells = [s for s in near(revision.feeder_of[device], int(t)) if s[0] in revision.feeder_of]
                if revision.is_exempt(device):
                    is_real = not is_cut
                elif is_cut:
                    is_real = any(first <= t and last >= expires - LEASE_S for _, _, first, last, _ in spells)
                else:
                    is_real = not any(before < expires - LEASE_S and after > t for _, before, _, _, after in spells)
                verdict.case("P7", "is no phantom curtailment or release", is_real, t,
                             lambda: f"{device} limit = {write.value}, until {expires:.2f} s, fits no fresh voltages")


def order(record, revisions, verdict):
    """A fail-safe that claims no version is left out. The writes before and after it are compared with each other."""
    for t, device, output in record.stray_renewals:
        verdict.case("P4", "versions rise", False, t, lambda: f"{device} {output} had a renewal of a version that is not its last")
    for (device, output), writes in record.writes.items():
        for write in (write for write in writes if not write.numbered):
            opened = last_before(record.links[write.gateway], write.t, lambda link: link[0])[0]
            has_served = any(w.version and w.gateway == write.gateway and opened < w.t < write.t - 1 for w in record.writes.get((write.gateway, "wide"), []))
            verdict.case("P4", "a gateway in service numbers every write", not has_served, write.t,
                         lambda: f"{write.gateway} had run for {write.t - opened:.0f} s, and wrote {device} {output} with no version")
        writes = [write for write in writes if write.numbered]
        seen = {(write.gateway, write.version) for write in writes[:1]}
        for old, new in pairwise(writes):
            say = lambda: _describe_pair(device, output, old, new)
            is_actuation = new.new and new.source != "lapse"
            rises = new.version > old.version if is_actuation else new.version >= old.version
            verdict.case("P4", "versions rise" if new.gateway == old.gateway else "versions rise when a device changes gateway", rises, new.t, say)
            verdict.case("P13", "revisions never fall", new.revision >= old.revision, new.t, say)
            if is_actuation:
                verdict.case("P4", "no version is actuated twice", (new.gateway, new.version) not in seen, new.t,
                             lambda: f"{device} {output} had version {new.version} from {new.gateway} before")
                if not rises and new.gateway == old.gateway:
                    seen.clear()  # A series that starts again counts once, and not at each of its writes.
                seen.add((new.gateway, new.version))
            if is_actuation and new.source == "rule":
                is_repeat = (new.gateway, new.value, new.source) == (old.gateway, old.value, old.source) and (new.revision == old.revision or None not in (old.failsafe, new.failsafe))
                verdict.case("P14", "a value in force is not written again", not is_repeat or _was_let_go(record, output, old, new), new.t, say)


def writers(record, revisions, verdict):
    """Another gateway may write only if the device is its own in the revision that the device has reached, or in a later one."""
    for (device, output), writes in record.writes.items():
        reached = 0
        for old, new in pairwise(writes):
            reached = old.revision if old.numbered else reached
            if new.gateway != old.gateway:
                is_its_turn = any(r.number >= reached and r.sent <= new.t and r.gateway_of.get(device) == new.gateway for r in revisions.values())
                verdict.case("P15", "the old gateway does not write after the new", is_its_turn, new.t, lambda: _describe_pair(device, output, old, new))


def _describe_pair(device, output, old, new):
    return (f"{device} {output} had version {old.version} of revision {old.revision} from {old.gateway}, "
            f"and then {new.version} of revision {new.revision} from {new.gateway} ({new.source})")


def _was_let_go(record, output, old, new):
    """Its lease ended, or its gateway restarted. A `switch` is let go whenever its timer starts again."""
    return output == "switch" or lease_end(old) < new.t or any(old.t < t < new.t for t, _ in record.links[new.gateway])


def lapses(record, revisions, verdict):
    disturbed, end = disturbances(record), record.of("end")[0]["t"]
    for (device, output), writes in record.writes.items():
        if output not in ("limit", "probe", "wide"):
            continue
        for write, after in zip(writes, writes[1:] + [None]):
            if write.is_stopped and record.setup.get("dispatch"):
                verdict.case("P84", "a stop holds the limit at 0", write.value == 0, write.t, lambda: f"{device} {output} has {write.value} ({write.source})")
            elif write.revision in revisions:
                safe, given = reference.failsafe(revisions[write.revision], output), write.failsafe if write.source == "rule" else write.value
                verdict.case("P10", "the fail-safe is the declared one", given == safe, write.t,
                             lambda: f"{device} {output} has {given} ({write.source}), and revision {write.revision} declares {safe}")
            elif write.source != "rule":
                is_declared = not write.revision and any(r.sent <= write.t and reference.failsafe(r, output) == write.value for r in revisions.values())
                verdict.case("P10", "the fail-safe is the declared one", is_declared, write.t,
                             lambda: f"{device} {output} has {write.value} ({write.source}), which no saved revision {write.revision or ''} declares")
            ended, replaced = lease_end(write), after.t if after else inf
            if write.source == "rule" and ended < min(replaced + 0.05, end - 1) and not overlaps(disturbed[write.gateway], write.t, ended + LATE_S):
                verdict.case("P10", "is written when the lease ends", replaced <= ended + LATE_S, ended,
                             lambda: f"{device} {output} was next written {replaced - ended:.2f} s after its lease ended")


def silent_sensors(record, revisions, verdict):
    """While a bus gives no valid voltage, no `probe` of its feeder may get a lease that outlasts its last one by 2 s."""
    for bus, samples in record.samples.items():
        times = [sample.taken for sample in samples if reference.is_valid(sample.values.get(bus))]
        for last, back in ((last, back) for last, back in pairwise(times) if back - last > 2):
            revision = revisions.at(last)
            for device in revision.members.get(revision.feeder_of.get(bus), []):
                writes = record.writes.get((device, "probe"))
                if writes:
                    during = writes[max(0, bisect(writes, last, key=lambda w: w.t) - 1):bisect(writes, back, key=lambda w: w.t)]
                    longest = max((expires for write in during if write.source == "rule" and _shares_a_feeder(revisions, write, device, bus)
                                   for t, expires in leases(write) if t < back), default=0)
                    verdict.case("P11", "fails safe without a required reading", longest <= last + LEASE_S, last,
                                 lambda: f"{bus} fell silent, and {device} probe had a lease until {longest:.2f} s")


def _shares_a_feeder(revisions, write, device, bus):
    feeder_of = revisions[write.revision].feeder_of if write.revision in revisions else {}
    return bus in feeder_of and feeder_of.get(device) == feeder_of[bus]


def starts_and_stops(record, revisions, verdict):
    by_gateway = defaultdict(list)
    for key, writes in record.writes.items():
        for gateway in {write.gateway for write in writes}:
            by_gateway[gateway].append((key, [write for write in writes if write.gateway == gateway]))
    for event in record.of("start"):
        opened = next((t for t, mark in record.links.get(event["node"], []) if mark == "+" and t > event["t"]), inf)
        for key, writes in by_gateway.get(event["node"], []):
            write = last_before([write for write in writes if write.numbered], event["t"] + 1.99)
            verdict.case("P16", "writes no version for 2 s after a start", not write or write.t < opened, event["t"],
                         lambda: f"{event['node']} started, and wrote {key} {write.t - event['t']:.2f} s later")
    for event in (event for event in record.of("kill") if event["signal"] == "SIGTERM"):
        for key, writes in by_gateway[event["node"]]:
            write = last_before(writes, event["t"] + 0.5)
            verdict.case("P17", "writes the fail-safe at SIGTERM", not write or write.source != "rule" or write.expires is None, event["t"],
                         lambda: f"{event['node']} was stopped, and left {key} at {write.value}")


def restarts(record, revisions, verdict):
    """A gateway that was killed with a computed value in force, and has a sound disk, must replace that value when it is back."""
    disturbed, end = disturbances(record), record.of("end")[0]["t"]
    served = record.of("among hosts")
    harms = [event for event in record.of("disk") if event["disk"] != "same"]
    for (device, output), writes in record.writes.items():
        for write, after in zip(writes, writes[1:] + [None]):
            replaced = after.t if after else end
            if write.source != "rule" or write.expires is None or replaced - write.t < 0.1:
                continue
            for opened in (t for t, mark in record.links[write.gateway] if mark == "+" and write.t < t <= replaced):
                due = opened + RESTART_S
                is_harmed = any(harm["node"] == write.gateway and write.t - 20 < harm["t"] < due for harm in harms)
                if any(write.gateway in e["nodes"] and e["since"] < opened and due < e["t"] for e in served):
                    verdict.case("P10", "follows a restart among hosts, with no keeper", replaced <= due, opened,
                                 lambda: f"{write.gateway} was back, and left {device} {output} at {write.value} for {replaced - opened:.2f} s more")
                is_its_own = all(r.gateway_of.get(device) == write.gateway for r in revisions.values() if r.number >= write.revision and r.sent < due)
                if due < end and is_its_own and not is_harmed and not overlaps(disturbed[write.gateway], opened + 0.25, due):
                    verdict.case("P10", "follows a restart, even with no host", replaced <= due, opened,
                                 lambda: f"{write.gateway} was back, and left {device} {output} at {write.value} for {replaced - opened:.2f} s more")


def revoked_nodes(record, revisions, verdict):
    """From 5 s after its revocation, a controller computes nothing and a gateway's voltage moves nothing."""
    for change in (change for change in record.of("change") if "revokes" in change and change["status"] == 0):
        node, since, revision = change["revokes"], change["t"] + 5, revisions.at(change["t"])
        if node in revision.feeder_of:
            for device in revision.members[revision.feeder_of[node]]:
                longest = max((lease_end(w) for w in record.writes.get((device, "probe"), []) if w.source == "rule"), default=0)
                verdict.case("P52", "a revoked gateway's readings are missing", longest < since, since,
                             lambda: f"{node} was revoked, and {device} probe was computed until {longest:.2f} s")
        else:
            for device, output, write in _computed(record, "probe", "wide"):
                if write.t > since:
                    verdict.case("P51", "a revoked controller sets nothing", write.host != node, write.t, lambda: f"{node} set {device} {output}")
