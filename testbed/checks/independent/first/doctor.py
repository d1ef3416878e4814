#!/usr/bin/env python3
"""doctor.py WITNESS_RUN REACTION_RUN: spoil a record in one way at a time, and see that the right check notices."""
import multiprocessing
import sys
from pathlib import Path

import checks
from record import Record
from reference import ONE

RECORDS = []


def edit(output, change, source="rule", last=False):
    """Change one write: the last of a device, or one from the middle of its history."""
    def spoil(record):
        writes, n = next((ws, n) for (name, _), ws in record.writes.items() if name == output
                         for n in ([len(ws) - 1] if last else range(len(ws) // 2, len(ws)))
                         if n and ws[n].source == source and ws[n - 1].source == "rule")
        writes[n] = writes[n]._replace(**change(writes[n], writes[n - 1]))
    return spoil


def every(output, change):
    def spoil(record):
        for (name, _), writes in record.writes.items():
            if name == output:
                writes[:] = [w._replace(**change(w)) for w in writes]
    return spoil


def silence(name):
    def spoil(record):
        series = record.readings[name][next(iter(record.grid.weight if name == "power" else record.grid.bus))]
        series.at = series.at[:10]
    return spoil


def lose_save(record):
    del record.history[record.requests[-1]["request"]]


def kill_writer(record):
    record.faults.append((record.zero, "kill", next(iter(record.writes.values()))[-1].controller))


SPOILS = [
    ("order", "a version goes back", edit("limit", lambda w, before: {"version": before.version - 1})),
    ("order", "a revision goes back", edit("limit", lambda w, before: {"revision": before.revision - 1})),
    ("duplicate", "a version is repeated", edit("limit", lambda w, before: {"version": before.version})),
    ("duplicate", "a value is repeated", edit("limit", lambda w, before: {"value": before.value, "revision": before.revision})),
    ("fence", "a dead controller writes", kill_writer),
    ("known_revision", "a revision was never asked for", edit("limit", lambda w, _: {"revision": 999})),
    ("lease", "a value outlives its lease", edit("tally", lambda w, _: {"expires": w.at + 1}, last=True)),
    ("failsafe_value", "a lapse to another value", edit("limit", lambda w, _: {"source": "lapse", "value": 1})),
    ("age", "a stamp is 2 s older", edit("aged", lambda w, _: {"value": w.value - 2 * ONE})),
    ("age", "a lease is 0.5 s longer", every("aged", lambda w: {"expires": w.expires + ONE // 2})),
    ("missing", "a sensor was silent", silence("voltage")),
    ("one_revision", "one leaf had another fact", edit("tally", lambda w, _: {"value": w.value + 10000 * ONE})),
    ("one_cut", "two passes differ", edit("skew", lambda w, _: {"value": 200_000})),
    ("one_cut", "a stamp is left out", edit("summed", lambda w, _: {"value": w.value - 9_123_000})),
    ("roll", "a reading counts twice", edit("roll", lambda w, _: {"value": w.value + ONE})),
    ("roll", "an old reading counts", silence("power")),
    ("phantom", "limits are a millionth high", every("limit", lambda w: {"value": w.value + 1})),
    ("final", "the last value differs", edit("limit", lambda w, _: {"value": w.value + 1}, last=True)),
    ("saved", "a save is lost", lose_save),
    ("convergence", "a limit is a millionth off", edit("limit", lambda w, _: {"value": w.value + 1}, last=True)),
    ("needless_failsafe", "fail-safes for no reason", every("limit", lambda w: {"source": "failsafe"} if w.version == 3 else {})),
    ("reaction", "writes land 1 s later", every("limit", lambda w: {"at": w.at + ONE})),
]


def broken(record, name):
    return checks.judge(record, [getattr(checks, name)])["checks"][name]["broken"]


def trial(number):
    name, _, spoil = SPOILS[number]
    record = RECORDS[name == "reaction"]
    before = broken(record, name)
    spoil(record)
    return before, broken(record, name)


def main(witness, reaction):
    RECORDS[:] = Record(witness), Record(reaction)
    with multiprocessing.get_context("fork").Pool(4, maxtasksperchild=1) as pool:  # each spoils its own copy
        results = pool.map(trial, range(len(SPOILS)), chunksize=1)
    print("| check | how the record was spoiled | broken before | after |\n| --- | --- | --- | --- |")
    for (name, what, _), (before, after) in zip(SPOILS, results):
        print(f"| {name} | {what} | {before} | {after} |")
    return any(after <= before for before, after in results)


if __name__ == "__main__":
    sys.exit(main(*map(Path, sys.argv[1:])))
