"""One function for each promise. Each returns how many cases it checked, and those that failed."""

import numpy as np

from record import NEVER, S, micro


def verdict(r, w, checked, bad):
    found = np.flatnonzero(checked & bad)
    return int(checked.sum()), [
        f"{r.names[w.device[n]]} at {(w.at[n] - r.zero) / S:.3f} s: value {w.value[n] / S:.6f}, "
        f"revision {w.revision[n]}, from {w.controller[n].decode()}" for n in found[np.argsort(w.at[found])]]


def cuts(r, w):
    return w.rule & ~r.is_bus[w.device] & (w.value != r.rated[w.device])


def witnesses(r, w):
    return w.rule & r.is_bus[w.device] & r.is_post[w.device]


def failsafe_value(r, device, edition):
    return np.where(r.is_bus[device], -S, r.rated[device] // 4 + edition * 1000)


def recent(keys, times, wanted, when):
    """Whether each wanted key was seen in the 2 s up to `when`."""
    seen, asked = np.sort(np.append(keys * NEVER + times, -NEVER)), wanted * NEVER + when
    return asked - seen[np.searchsorted(seen, asked, "right") - 1] <= 2 * S


def divide(a, b):
    return abs(a) // b * (1 if a >= 0 else -1)


def reference(r, voltage, power, stamp, revision):
    """program.rules, run centrally on {device: reading}: each device's value, and whether a rule gave it."""
    edition, everyone = int(r.edition[revision]), np.arange(len(r.names))
    value, rule = failsafe_value(r, everyone, edition), r.is_bus & ~r.is_post
    value[rule] = 0
    for feeder, top in enumerate(r.top[revision].tolist()):
        devices = everyone[r.feeder == feeder]
        buses, inverters = devices[r.is_bus[devices]], devices[~r.is_bus[devices]]
        if not all(b in voltage for b in buses):
            continue
        peak, heard = max(voltage[b] for b in buses), [i for i in inverters if i in power]
        total = sum(power[i] for i in heard)
        shed = min(divide(total, 3), 10 * S + (peak - top) * 500 * edition)
        for i in heard:
            kw = power[i] - divide(divide(shed * power[i], S) * S, max(total, 1000))
            cut = max(0, divide(kw, 10000) * 10000 - 10000) + edition * 1000 + abs(power[i]) % 1000
            value[i], rule[i] = cut if peak > top else r.rated[i], True
        stamps = [stamp.get(i) for i in inverters if r.is_post[i]]
        if stamps and None not in stamps:
            posts = buses[r.is_post[buses]]
            code = min(stamps) // 1000 * 10000 + (top - 1_050_000) + 111 * edition
            value[posts], rule[posts] = code * 10 * S + peak, True
    return value, rule


def convergence(r):
    """In each lull, from 3 s after the last change (5 s after a fault or save), all hold the reference."""
    w, count, broken = r.held(), 0, []
    for lull in (e for e in r.scenario["event"] if e["do"] == "freeze"):
        end = r.zero + micro(lull["at"] + lull["for"]) - S // 10
        still, changed = [], 0
        for t in (r.voltage, r.power, r.stamp):
            moved = (np.diff(t.value) != 0) & (np.diff(t.device) == 0) & (t.at[1:] < end)
            changed = max(changed, t.at[1:][moved].max())
            last = (t.at < end) & (t.at > end - S)
            still.append(dict(zip(t.device[last].tolist(), t.value[last].tolist())))
        asked = [q for q in r.requests if micro(q["sent_s"]) < end]
        ends = [b for _, _, a, b in r.outages if a < end] + [micro(q["answered_s"] or 999) for q in asked]
        due = max(changed + 3 * S, max(ends) + 5 * S)
        if due >= end:
            continue  # no lull to judge; the count shows it
        ids = {q["request"] for q in asked}
        revision = max([int(q["revision"]) for q in asked if q["outcome"] == "saved"]
                       + [e["revision"] for e in r.history if e["request"] in ids])
        value, rule = reference(r, *still, revision)
        during = (w.at < end) & (w.until > due)
        wrong = during & ((w.value != value[w.device]) | (w.rule != rule[w.device]))
        unserved = np.setdiff1d(np.arange(len(r.names)), w.device[during])
        count += len(r.names)
        broken += verdict(r, w, during, wrong)[1] + [f"{r.names[d]} has no setpoint" for d in unserved]
    return count, broken


def fresh(r):
    """Each reading that a setpoint quotes was really sent, within 2 s of its first and last moment in force."""
    w = r.held()
    cut, witness, bad = cuts(r, w), witnesses(r, w), np.zeros(len(w.at), bool)
    v, p, s, feeder = r.voltage, r.power, r.stamp, r.feeder[w.device] * 10 * S
    for which, t, keys, quoted in (
            (cut, p, p.device * 1000 + abs(p.value) % 1000, w.device * 1000 + w.value % 1000),
            (witness, v, r.feeder[v.device] * 10 * S + v.value, feeder + w.value % (10 * S)),
            (witness, s, r.feeder[s.device] * 10 * S + s.value // 1000, feeder + w.value // 10**11)):
        for when in (w.at, np.minimum(w.until, w.expires)):
            bad[which] |= ~recent(keys, t.at, quoted[which], when[which])
    return verdict(r, w, cut | witness, bad)


def phantom(r):
    """A cut needs a reading over the limit on its feeder, in the last 2 s."""
    w, v = r.held(), r.voltage
    feeder, bad = r.feeder[w.device], np.zeros(len(w.at), bool)
    top = r.top[w.revision.clip(0, r.last), feeder]
    for level in np.unique(top):
        over, which = v.value > level, top == level
        bad[which] = ~recent(r.feeder[v.device[over]], v.at[over], feeder[which], w.at[which])
    return verdict(r, w, cuts(r, w), bad)


def one_version(r):
    """Every mark in a setpoint is that of the revision that it is labelled with."""
    w = r.held()
    revision = w.revision.clip(0, r.last)
    edition, cut, witness = r.edition[revision], cuts(r, w), witnesses(r, w)
    marks = r.top[revision, r.feeder[w.device]] - 1_050_000 + 111 * edition
    bad = np.where(cut, w.value // 1000 % 10 != edition, w.value // (10 * S) % 10000 != marks)
    return verdict(r, w, cut | witness, bad | (revision != w.revision))


def failsafe(r):
    """A fail-safe has the declared value, and no computed value outlasts its lease by over 50 ms."""
    w = r.held()
    ran_out = w.rule & (w.expires < w.until)
    declared = failsafe_value(r, w.device, r.edition[w.revision.clip(0, r.last)])
    return verdict(r, w, ~w.rule | ran_out, np.where(w.rule, w.until - w.expires > S // 20, w.value != declared))


def silence(r):
    """From 2 s after a sensor's last reading until its next, all that depends on it is in fail-safe."""
    w, count, broken = r.held(), 0, []
    for sensor, last, back in r.silences():
        if back - last > 2 * S:
            feeder, posts = r.feeder == r.feeder[sensor], r.is_bus & r.is_post
            needs = feeder & (posts | ~r.is_bus) if r.is_bus[sensor] else feeder & posts & r.is_post[sensor]
            needs[sensor] |= not r.is_bus[sensor]
            count += int(needs.sum())
            during = needs[w.device] & (w.at < back) & (np.minimum(w.until, w.expires) > last + 2 * S)
            broken += verdict(r, w, during, w.rule)[1]
    return count, broken


def saved(r):
    """An acknowledged change is in the last history, in order, and a majority of keepers was up for it."""
    listed = [(e["request"], e["revision"]) for e in r.history]
    done, broken = [q for q in r.requests if q["outcome"] == "saved"], []
    for q in r.requests:
        found = [revision for request, revision in listed if request == q["request"]]
        if q in done:
            sent, answered, revision = micro(q["sent_s"]), micro(q["answered_s"]), int(q["revision"])
            dead = {c for c, do, a, b in r.outages if c in r.keepers and do == "kill" and a < sent and b > answered}
            good = found == [revision] and 2 * len(dead) < len(r.keepers) and all(
                int(p["revision"]) < revision for p in done if micro(p["answered_s"]) < sent)
        else:
            good = len(found) <= (q["outcome"] == "unknown")
        broken += [] if good else [f"{q}; the history has it at {found}"]
    return len(r.requests), broken


def with_previous(r):
    """Each write that reached a device, and the row numbers of that device's write before it."""
    w, sent = r.writes, np.flatnonzero(~r.writes.lapse)
    before = np.zeros(len(w.at), int)
    before[sent[1:]] = sent[:-1]
    return w, before, ~w.lapse & (w.device == w.device[before]) & (before < np.arange(len(before)))


def order(r):
    """At each device versions go up, and revisions never go down."""
    w, before, checked = with_previous(r)
    return verdict(r, w, checked, (w.version <= w.version[before]) | (w.revision < w.revision[before]))


def duplicate(r):
    """A new writer repeats neither the last version, nor a setpoint that is still in force."""
    w, before, checked = with_previous(r)
    same = (w.value == w.value[before]) & (w.revision == w.revision[before]) & (w.rule == w.rule[before])
    running = w.applied & w.applied[before] & ~np.roll(w.lapse, 1)
    return verdict(r, w, checked & (w.controller != w.controller[before]),
                   (w.version == w.version[before]) | same & running)


def isolation(r):
    """A feeder fails safe only within 5 s of a fault of its own controllers, or with a silent sensor."""
    w, silences, broken = r.held(), list(r.silences()), []
    safe = ~w.rule & (w.at > r.zero)
    spells = set(zip(r.feeder[w.device[safe]].tolist(), ((w.at[safe] - r.zero) // (S // 10)).tolist()))
    silent = [(r.feeder[d], a, b + S) for d, a, b in silences]
    spells = {(f, r.zero + t * S // 10) for f, t in spells}
    spells = {(f, t) for f, t in spells if not any(f == g and a <= t <= b for g, a, b in silent)}
    for feeder, at in sorted(spells):
        if not r.hit(feeder, at - 5 * S, at + S // 10):
            broken.append(f"{list(r.feeders)[feeder]} at {(at - r.zero) / S:.1f} s")
    r.figures["feeders_in_failsafe_with_no_silent_sensor"] = len({feeder for feeder, _ in spells})
    return len(r.feeders), broken


def deadline(r):
    """From a feeder's first reading over 1.05 in 2 s, until its last inverter has had a computed cut."""
    w, v, silences = r.held(), r.voltage, list(r.silences())
    cut, over = cuts(r, w), v.value > 1_050_000
    landed = np.append(np.sort(w.device[cut] * NEVER + w.at[cut]), 1 << 62)
    times, broken = {"healthy": [], "fault_hit": []}, []
    for name, feeder in r.feeders.items():
        inverters = np.flatnonzero((r.feeder == feeder) & ~r.is_bus)
        if not len(inverters) or np.ptp(r.top[:, feeder]) or any(r.feeder[d] == feeder for d, _, _ in silences):
            continue  # no inverter, a ceiling that moves, or a silent sensor
        highs = np.sort(v.at[over][r.feeder[v.device[over]] == feeder])
        for start in highs[(np.diff(highs, prepend=-NEVER) > 2 * S) & (highs > r.zero) & (highs < r.end - 3 * S)]:
            asked = inverters * NEVER + start
            took = int(min((landed[np.searchsorted(landed, asked)] - asked).max(), 3 * S))
            if took > S and not ((highs > start + 0.9 * S) & (highs < start + 1.3 * S)).any():
                continue  # it had passed by itself before the deadline
            kind = "fault_hit" if r.hit(feeder, start - 2 * S, start + took) else "healthy"
            times[kind].append(took // 1000)
            if took > S:
                broken.append(f"{name} at {(start - r.zero) / S:.3f} s, {kind}: "
                              + ("unanswered" if took == 3 * S else f"{took // 1000} ms"))
    for kind, ms in times.items():
        spread = np.percentile(ms or [0], [50, 99, 100], method="higher").tolist()
        r.figures[f"{kind}_ms"] = dict(zip(("count", "p50", "p99", "max"), [len(ms), *spread]))
    return sum(map(len, times.values())), broken


CHECKS = (convergence, fresh, phantom, one_version, failsafe, silence, saved, order, duplicate, isolation, deadline)
