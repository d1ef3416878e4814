"""Proves that the judge can fail. For each row of its table, one thing in the record is falsified, and that row must notice."""
import copy
import os
from dataclasses import replace

import judge
from judge import changes, directives, keys, lulls, reference, saves, service, setpoints, shapes, states, strict
from judge.spans import last_before


def _a_write(r, output="probe", after=0, test=lambda write: True):
    """The list that holds a computed write that the next one follows closely, and its place there."""
    after = after or r.of("serving")[0]["since"] + 1
    return next((writes, i) for (_, name), writes in r.writes.items() if name == output for i, w in enumerate(writes[:-2])
                if w.t > after and i > 1 and test(w) and all(x.source == "rule" for x in writes[i - 1:i + 2]))


def _alter(r, output="probe", after=0, test=lambda write: True, **changes):
    """Each change is a function of the write, and of the one before it."""
    writes, i = _a_write(r, output, after, test)
    writes[i] = replace(writes[i], **{field: change(writes[i], writes[i - 1]) for field, change in changes.items()})


def _add(amount, output="probe"):
    return lambda r: _alter(r, output, value=lambda w, _: w.value + amount)


def _last_of_a_lull(r, output):
    end = r.of("lull")[1]["t"]
    return next([w for w in writes if w.t < end][-1] for (_, name), writes in r.writes.items() if name == output)


def _lapses_in_lulls(r):
    """Every value is right, but each lease ends half a second before each lull does."""
    for writes in r.writes.values():
        for end in (lull["t"] for lull in r.of("lull")):
            write = last_before(writes, end)
            if write and write.expires:
                write.renewals.append((end - 1, end - 0.5))


def _change(r, status=0, **fields):
    return next(c for c in r.of("change")[2:] if c["status"] == status and all(c.get(k) == v for k, v in fields.items()))


def _reads(r, word):
    return [read for read in r.of("read") if read["words"][0] == word and read["status"] == 0]


def _history(r):
    return _reads(r, "history")[-1]["answer"]["records"]


def _a_late_write_of_the_old_gateway(r):
    writes, i = next((writes, i) for writes in r.writes.values() for i in range(1, len(writes))
                     if writes[i].gateway != writes[0].gateway and writes[i].source == "rule")
    writes[i + 1:] = [replace(writes[i], gateway=writes[0].gateway, source="lapse"), writes[i]] * 3 + writes[i + 1:]


def _a_long_lease(r):
    """Stamps count from the equipment's start, which is a little after the record's."""
    bus, samples = next(iter(r.samples.items()))
    start = samples[0].taken - samples[0].values[bus][1] / 100
    _alter(r, expires=lambda w, _: start + reference.decode(w.value).stamp / 100 + 2.05)


def _silent_after_starts(r):
    for writes in r.writes.values():
        writes[:] = [w for w in writes if not any(0 <= w.t - t < 4 for t, mark in r.links[w.gateway] if mark == "+")]


def _window(r, role, promise):
    return next(window for window in r.of("serving") if window[role] == promise)


def _no_cuts(promise):
    def doctor(r):
        window = _window(r, "fast", promise)
        for (_, output), writes in r.writes.items():
            if output == "limit":
                writes[:] = [w for w in writes if not window["since"] < w.t < window["t"]]
    return doctor


def _a_lapse(promise):
    return lambda r: _alter(r, after=_window(r, "steady", promise)["since"] + 1, source=lambda *_: "lapse")


def _no_lapses(r):
    for writes in r.writes.values():
        writes[:] = [w for w in writes if w.source == "rule"]


def _a_version_twice(r):
    writes, i = _a_write(r)
    writes.insert(i + 2, replace(writes[i], t=writes[i + 1].t))


def _a_value_twice(r):
    writes, i = _a_write(r)
    writes.insert(i + 1, replace(writes[i], t=writes[i].t + 0.001, version=writes[i].version + 1))


def _unnoticed_silence(r):
    since = r.of("serving")[0]["since"]
    samples = next(iter(r.samples.values()))
    samples[:] = [sample for sample in samples if not since < sample.taken < since + 3]


def _hasty_start(r):
    start = r.of("start")[-1] if r.of("start")[-1]["node"] in r.links else next(e for e in r.of("start") if e["node"] in r.links)
    first = min(w.t for writes in r.writes.values() for w in writes if w.gateway == start["node"] and w.t > start["t"] and w.numbered)
    start["t"] = first - 1
    r.links[start["node"]] = [(first - 0.9, "+")]


def _revoke_early(is_gateway):
    def doctor(r):
        change = next(c for c in r.of("change") if c["status"] == 0 and "revokes" in c and ("/" in c["revokes"]) == is_gateway)
        change["t"] = r.of("serving")[0]["since"]
    return doctor


def _forgetful_restart(r):
    writes, i = _a_write(r, "tally", test=lambda write: write.value % 10000 > 0)
    r.events.append(dict(kind="start", node=writes[i].gateway, t=writes[i + 1].t - 0.001))
    writes[i + 1] = replace(writes[i + 1], value=writes[i].value - 1)


def _switches(r, change):
    for (_, output), writes in r.writes.items():
        if output == "switch":
            writes[:] = map(change, writes)


def _a_command_twice(r):
    writes, i = _a_write(r, "tally")
    writes.insert(i + 1, replace(writes[i], t=writes[i].t + 0.001, version=writes[i].version + 1, revision=writes[i].revision + 1, new=True))


def _a_reading_left_out(promise):
    return lambda r: _alter(r, after=_window(r, "steady", promise)["since"] + 1, value=lambda w, _: w.value + 0.01)


def _later(output, seconds):
    def doctor(r):
        for write in (write for (_, name), writes in r.writes.items() if name == output for write in writes):
            write.t += seconds
    return doctor


def _lifetime(seconds):
    def doctor(r):
        _change(r, for_s=5)["for_s"] = seconds
    return doctor


def _repeat_applied(r):
    change = _change(r, who="ann")
    r.events.append(dict(change))
    _history(r).append(next({**row, "revision": 9 * 10**9} for row in _history(r) if row["revision"] == change["answer"]["revision"]))


def _never_rejoins(r):
    for read in _reads(r, "status"):
        for keeper in read["answer"]["keepers"]:
            keeper["role"] = "recovering"


def _wrong_outcome(promise, what):
    def doctor(r):
        for event in r.of("change") + r.of("read"):
            if event["must"] and event["must"][0] == promise and what == f"is {event['must'][1]} when it must be":
                event["status"], event["answer"] = 3 if event["status"] == 0 else 0, {"revision": 1}
    return doctor


def _a_value_comes_back(r):
    writes, i = _a_write(r, test=lambda write: not write.renewals)
    writes[i + 1:i + 1] = [replace(writes[i], value=writes[i].value + 10**7), writes[i]]


def _a_cut_is_lifted(r):
    for (device, output), writes in r.writes.items():
        if output == "limit":
            rated = r.setup["model"]["inverter"][device.split("/")[1]]["rated_kw"]
            writes[:] = [it for w in writes for it in (w, replace(w, value=rated), w)]


def _a_wrong_value_in_a_lull(r):
    _last_of_a_lull(r, "limit").value += 0.5


def _overrides_lapse(r):
    for (_, output), writes in r.writes.items():
        if output == "export":
            writes[:] = [it for w in writes for it in (w, replace(w, t=w.t + 0.001, failsafe=10000))]


def _exports(**fields):
    def doctor(r):
        for (_, output), writes in r.writes.items():
            if output == "export":
                writes[:] = [replace(w, **fields) for w in writes]
    return doctor


# A row of the table, by its promise and the first words of its text -> the check, and the lie.
LIES = {
    ("P84", "a stop"): (setpoints.lapses, lambda r: _alter(r, "limit", value=lambda *_: 1, failsafe=lambda *_: 0)),
    ("P84", "an override"): (directives.bounds, _overrides_lapse),
    ("P85", "no bound"): (directives.bounds, _exports(failsafe=0.5)),
    **{("P86", words): (directives.bounds_take_effect, _exports(failsafe=10000)) for words in ("an override", "in a lull")},
    ("P87", "a value"): (directives.rows, lambda r: _alter(r, "export", test=lambda w: w.value > 30000, value=lambda w, _: w.value - 10)),
    **{("P88", words): (directives.rows, _exports(value=20000)) for words in ("a schedule", "in a lull")},
    ("P90", "a retired"): (keys.retired_keys, lambda r: r.of("shut out")[0].update(since=0)),
    ("P83", "a saved"): (changes.saves_take_effect, _later("probe", 6)),
    ("P4", "no value returns"): (changes.stamps_return, _a_value_comes_back),
    ("P4", "no cut is lifted"): (changes.releases_return, _a_cut_is_lifted),
    ("P1", "no wrong"): (strict.wrong_values, _a_wrong_value_in_a_lull),
    ("P2", "no lease"): (strict.unheard_voltages, _unnoticed_silence),
    ("P4", "a replaced"): (strict.returns, _a_value_comes_back),
    ("P9", "nothing"): (strict.lease_ends, lambda r: _alter(r, expires=lambda w, _: w.t - 0.3)),
    ("P16", "is wholly"): (strict.silence, _hasty_start),
    ("P45", "a changed"): (strict.spare_timers, _later("spare", -1)),
    ("P1", "equals"): (lulls.convergence, lambda r: setattr(w := _last_of_a_lull(r, "limit"), "value", w.value + 0.000001)),
    ("P1", "lapses"): (lulls.convergence, _lapses_in_lulls),
    ("P1", "hold"): (states.holds, lambda r: setattr(w := _last_of_a_lull(r, "switch"), "value", 1 - w.value)),
    ("P1", "by the deadline"): (states.holds, _later("tally", 6)),
    ("P1", "a changed"): (shapes.at_rest, _later("spare", 6)),
    ("P1", "a dropped"): (shapes.at_rest, _later("spare", 15)),
    ("P8", "a changed"): (shapes.writes, _add(100000, "spare")),
    ("P14", "a hold"): (states.commands, _a_command_twice),
    ("P44", "a kept count"): (states.counts, lambda r: _alter(r, "tally", test=lambda w: w.value % 10000 > 2, value=lambda _, before: before.value - 1)),
    ("P45", "a timer is at most"): (states.timers, _later("switch", 1)),
    ("P45", "no timer"): (states.timers, _later("switch", -1)),
    ("P46", "an output"): (shapes.writes, lambda r: _alter(r, "spare", test=lambda w: w.expires, expires=lambda *_: None)),
    **{(promise, "leaves out"): (service.completeness, _a_reading_left_out(promise)) for promise in ("P12", "P18", "P19", "P37", "P53", "P89")},
    **{(promise, "causes"): (service.steadiness, _a_lapse(promise)) for promise in ("P18", "P53", "P89")},
    ("P4", "a gateway in"): (setpoints.order, lambda r: _alter(r, numbered=lambda *_: False)),
    ("P10", "follows a restart among"): (setpoints.restarts, _silent_after_starts),
    ("P2", "arrives"): (setpoints.probes, lambda r: _alter(r, t=lambda w, _: w.t + 2.1)),
    ("P2", "comes"): (setpoints.probes, _add(0.001)),
    ("P3", "facts"): (saves.reads, lambda r: next(x for x in _reads(r, "facts") if x["answer"]["facts"])["answer"]["facts"].pop()),
    ("P3", "what was"): (saves.outcomes, lambda r: _history(r).pop(2)),
    ("P4", "no version"): (setpoints.order, _a_version_twice),
    ("P4", "versions rise when"): (setpoints.order, lambda r: [setattr(w, "version", -i) for ws in r.writes.values() for i, w in enumerate(ws)]),
    ("P4", "versions rise"): (setpoints.order, lambda r: _alter(r, version=lambda _, before: before.version - 1)),
    ("P5", "a cut"): (service.reactions, _no_cuts("P5")),
    ("P6", "a cut"): (service.reactions, _no_cuts("P6")),
    ("P18", "a cut"): (service.reactions, _no_cuts("P18")),
    ("P7", "is no phantom"): (setpoints.cuts, lambda r: _alter(r, "limit", after=r.of("lull")[0]["t"], value=lambda *_: 0.1,
                                                               test=lambda w: w.value in (3, 5, 10) and w.renewals)),
    ("P7", "is one cut"): (setpoints.probes, _add(0.002)),
    ("P8", "has that"): (setpoints.probes, _add(100)),
    ("P8", "names"): (setpoints.probes, lambda r: _alter(r, revision=lambda w, _: w.revision + 60)),
    ("P9", "lease"): (setpoints.probes, _a_long_lease),
    ("P10", "follows"): (setpoints.restarts, _silent_after_starts),
    ("P10", "is written"): (setpoints.lapses, _no_lapses),
    ("P10", "the fail-safe"): (setpoints.lapses, lambda r: _alter(r, "limit", failsafe=lambda *_: 2.5)),
    ("P11", "fails safe"): (setpoints.silent_sensors, _unnoticed_silence),
    ("P12", "causes"): (service.steadiness, _a_lapse("P12")),
    ("P19", "causes"): (service.steadiness, _a_lapse("P19")),
    ("P37", "causes"): (service.steadiness, _a_lapse("P37")),
    ("P13", "revisions"): (setpoints.order, lambda r: _alter(r, revision=lambda _, before: before.revision - 1)),
    ("P14", "a value"): (setpoints.order, _a_value_twice),
    ("P15", "the old"): (setpoints.writers, _a_late_write_of_the_old_gateway),
    ("P16", "writes"): (setpoints.starts_and_stops, _hasty_start),
    ("P17", "writes"): (setpoints.starts_and_stops, _no_lapses),
    ("P24", "what was"): (saves.outcomes, lambda r: _change(r).update(status=1)),
    ("P25", "a repeated"): (saves.outcomes, _repeat_applied),
    ("P26", "a read"): (saves.reads, lambda r: _reads(r, "facts")[-1].update(answer=copy.deepcopy(_reads(r, "facts")[0]["answer"]))),
    ("P27", "a later"): (saves.turns, lambda r: _change(r).update(since=r.events[-1]["t"])),
    ("P28", "keepers answer"): (saves.reads, lambda r: [x for x in r.of("read") if x["t"] < r.of("lull")[1]["t"]][-1].update(status=1)),
    ("P29", "a keeper"): (saves.keepers_rejoin, _never_rejoins),
    ("P33", "a row ends"): (saves.lifetimes, _lifetime(2)),
    ("P33", "a row lasts"): (saves.lifetimes, _lifetime(8)),
    ("P34", "history has"): (saves.outcomes, lambda r: _history(r)[2].update(operator="mallory")),
    ("P34", "history is"): (saves.reads, lambda r: r.events.insert(1, {**_reads(r, "history")[-1], "answer": {"revision": 3, "records": _history(r)[:2]}})),
    ("P43", "one reading"): (states.counts, lambda r: _alter(r, "tally", value=lambda w, before: before.value + 1)),
    ("P44", "a kept"): (states.counts, _forgetful_restart),
    ("P45", "a timer does not"): (states.timers, lambda r: _switches(r, lambda w: replace(w, t=w.t - 1.5))),
    ("P45", "a timer ends"): (states.timers, lambda r: _switches(r, lambda w: replace(w, t=w.t + 2.5))),
    ("P46", "a hold"): (states.holds, lambda r: _alter(r, "tally", source=lambda *_: "lapse")),
    ("P51", "a revoked"): (setpoints.revoked_nodes, _revoke_early(is_gateway=False)),
    ("P52", "a revoked"): (setpoints.revoked_nodes, _revoke_early(is_gateway=True)),
    ("P55", "watch"): (lulls.watching, lambda r: _reads(r, "watch")[0]["answer"]["table"]["rows"][0].__setitem__(1, "0.5")),
    ("P64", "each wrong"): (service.wrong_lines, lambda r: next(errors for errors in r.errors.values() if errors).pop()),
    ("P67", "no command"): (service.processes, lambda r: _change(r).update(status="hung")),
    ("P67", "no node"): (service.processes, lambda r: r.events.append(dict(kind="exit", t=30, node="p9", status=-6))),
}


def prove(record):
    honest, missed = judge.judge(record), 0
    for row in sorted(honest.checked, key=lambda row: (int(row[0][1:]), row[1])):
        check, lie = next((entry for (promise, words), entry in LIES.items() if promise == row[0] and row[1].startswith(words)),
                          (saves.required_outcomes, _wrong_outcome(*row)))
        if os.fork() == 0:  # The child has its own copy of the record to spoil.
            lie(record)
            os._exit(0 if judge.judge(record, [check]).broken().get(row, 0) > honest.broken().get(row, 0) else 1)
        is_caught = os.wait()[1] == 0
        missed += not is_caught
        print(f"{row[0]:<5}{row[1]:<55}{'caught' if is_caught else 'MISSED'}", flush=True)
    print(f"MISSED: {missed} of {len(honest.checked)}" if missed else f"OK: all {len(honest.checked)} doctored records were caught")
    return 1 if missed else 0
