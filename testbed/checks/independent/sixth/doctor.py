"""Shows that each check can fail: one forgery for each, made to a copy of the record in memory."""

import copy

from judge import Area, Verdict, judge_saves, lulls
from record import read_series, read_writes
from reference import CENT, ONE, is_cut


def find(writes, output, wanted):
    """A device's writes and the place of the first that is wanted, given the one before it."""
    for (name, _), own in writes.items():
        for place in range(1, len(own) - 1):
            if name == output and wanted(own[place - 1], own[place]):
                return own, place
    raise LookupError


def computed(before, write):
    return before.source == write.source == "rule" and write.outcome == "applied"


def cut(before, write):
    return computed(before, write) and is_cut(write.value)


def change(wanted, **fields):
    def forge(run, series, writes):
        own, place = find(writes, "limit", wanted)
        own[place] = own[place]._replace(**{name: new(own[place - 1], own[place]) for name, new in fields.items()})
    return forge


def stale_stamp(run, series, writes):
    own, place = find(writes, "oldest", lambda before, write: computed(before, write) and write.at > run.at(3))
    own[place] = own[place]._replace(value=own[place].value - 2 * ONE)


def held_too_long(run, series, writes):
    own, place = find(writes, "oldest", computed)
    own[place] = own[place]._replace(expires=run.end)
    del own[place + 1:]


def silent_sensors(run, series, writes):
    for (name, bus), (times, values) in series.items():
        if name == "voltage":
            series[name, bus] = (times[:len(times) // 4], values[:len(times) // 4])


def last_digit_in_lull(run, series, writes):
    *_, (_, due, _, _) = lulls(run)
    for own in writes.values():
        place = sum(write.at <= due for write in own) - 1
        own[place] = own[place]._replace(value=own[place].value + 1)


def still_driven(run, series, writes):
    own, place = find(writes, "limit", computed)
    writes["limit", "removed"] = [own[place]]


def first_lull(run):
    return next((due, end, revision) for _, due, end, revision in lulls(run) if due < end)


def removed_held_past_due(run, series, writes):
    """An inverter that only the first revision has lapses just after setpoints are due, well before the lull ends."""
    due, _, _ = first_lull(run)
    first = min(run.revisions)
    twin, write = next((device, w) for (output, device), own in writes.items() for w in own
                       if output == "limit" and w.source == "rule" and w.revision == first)
    grid = copy.copy(run.grids["grid"])
    grid.inverter = grid.inverter | {"removed": grid.inverter[twin]}
    run.grids = run.grids | {"forged": grid}
    run.revisions = run.revisions | {first: run.revisions[first]._replace(grid="forged")}
    writes["limit", "removed"] = [write._replace(expires=due + 1), write._replace(at=due + 1, source="lapse")]


def dropped_written_anew(run, series, writes):
    """An output that the lull's program lacks is computed again, just before the next deploy or the end of the run."""
    _, end, revision = first_lull(run)
    output = "tally" if run.revisions[revision].program.startswith("share") else "oldest"
    key = next((key for key in writes if key[0] == output), (output, "dropped"))
    until = min((r.sent for r in run.requests if r.change["do"] == "deploy" and r.sent > end), default=run.end)
    own, place = find(writes, "limit", computed)
    write = next((w for w in writes[key] if w.source == "rule"), own[place])
    anew = [write._replace(at=until - 2, expires=until - 1), write._replace(at=until - 1, source="lapse")]
    writes[key] = sorted(writes[key] + anew, key=lambda write: write.at)


def late_cuts(run, series, writes):
    for key, own in writes.items():
        writes[key] = [write._replace(at=write.at + ONE) for write in own]


def sudden_lapses(run, series, writes):
    run.outages, run.plan = [], run.plan | {"standard_links": True}
    for own in writes.values():
        own[1::2] = [write._replace(source="lapse") for write in own[1::2]]


FORGERIES = {
    "order": change(computed, version=lambda before, _: before.version - 1),
    "duplicate": change(computed, version=lambda before, _: before.version),
    "repeat_after_failover": change(computed, controller=lambda *_: "another", value=lambda before, _: before.value,
                                    revision=lambda before, _: before.revision),
    "known_revision": change(computed, revision=lambda *_: 999),
    "mixed": change(computed, value=lambda _, write: write.value + 1),
    "lease": change(computed, expires=lambda _, write: write.at - 1),
    "fresh_when_written": stale_stamp,
    "fresh_when_written: an unfair cut": change(cut, value=lambda _, write: write.value + 500 * CENT),
    "fresh_while_held": held_too_long,
    "silence": silent_sensors,
    "failsafe_value": change(computed, source=lambda *_: "failsafe"),
    "needless_failsafe": sudden_lapses,
    "convergence": last_digit_in_lull,
    "let_go": still_driven,
    "let_go: a removed device held past due": removed_held_past_due,
    "let_go: a dropped output written anew": dropped_written_anew,
    "deadline": late_cuts,
}


def failures(run, area, forge=None):
    run = copy.copy(run)
    series, writes = read_series(run, area), read_writes(run, area)
    if forge:
        forge(run, series, writes)
    return Area(run, area, series, writes).judge().failed


def try_forgery(run, area, name):
    """How many cases of its check fail after a forgery."""
    try:
        return failures(run, area, FORGERIES[name])[name.split(":")[0]]
    except LookupError:
        return 0


def forge_saves(run):
    """Whether a lost save, and two that swap revisions, are caught."""
    saved = [request for request in run.requests if request.outcome == "saved"]
    lost, swapped = copy.copy(run), copy.copy(run)
    lost.history = [entry for entry in run.history if entry[1] != saved[-1].id]
    swapped.requests = [saved[0]._replace(revision=saved[-1].revision), saved[-1]._replace(revision=saved[0].revision)]
    caught = {}
    for name, forged in (("saved", lost), ("save_order", swapped)):
        judge_saves(forged, verdict := Verdict())
        caught[name] = verdict.failed[name] > 0
    return caught
