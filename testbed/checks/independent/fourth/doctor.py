"""Shows that each check can fail: one lie at a time is put into a sound record of the case `changes`."""

import copy

import numpy as np

from judge import CHECKS, Deadline, Judge
from record import ONE
from reference import is_cut


def middle(rows, chosen):
    """A row from the middle of those chosen, with a computed one before it."""
    candidates = np.flatnonzero(chosen & rows.applied & rows.follows() & np.roll(rows.computed, 1))
    return candidates[len(candidates) // 2]


def alter(output, column, change, chosen=lambda rows: rows.computed):
    def lie(record):
        rows = record.writes[output]
        n, cells = middle(rows, chosen(rows)), getattr(rows, column)
        cells[n] = change(cells[n], cells[n - 1])

    return lie


def last_of_device(rows):
    return rows.computed & ~np.roll(rows.follows(), -1)


def same_revision(rows):
    return rows.computed & (rows.revision == np.roll(rows.revision, 1))


def silence_a_sensor(record):
    rows = record.readings["voltage"]
    record.readings["voltage"] = rows.where((rows.device != 3) | (abs(rows.at - record.zero - 17 * ONE) > 1.25 * ONE))


def settle_late(record):
    rows = record.writes["witness"]
    rows.at[middle(rows, last_of_device(rows))] = record.end - ONE // 2


def forget_a_save(record):
    del record.history[2]


def keep_a_refusal(record):
    record.answers[2]["outcome"] = "refused"


def swap_saves(record):
    first, second = record.answers[1], record.answers[2]
    first["revision"], second["revision"] = second["revision"], first["revision"]


def hide_the_last_deploy(record):
    rows = record.writes["limit"]
    record.writes["limit"] = rows.where((rows.device != 0) | (rows.revision < rows.revision.max()))


def hide_a_fact(record):
    rows, feeder = record.writes["limit"], record.requests["request-3"]["row"]["feeder"]
    inverter = record.names["inverter"].numbers([f"{feeder}i0"])[0]
    record.writes["limit"] = rows.where((rows.device != inverter) | (rows.revision <= 2))
    record.answers = [row for row in record.answers if row["do"] != "deploy"]  # So that only a fact can fail.


def delay_cuts(record):
    rows = record.writes["limit"]
    rows.at[is_cut(rows.value) & rows.computed & (rows.device % 50 == 0)] += ONE
    record.writes["limit"] = rows.by_device()


LIES = [
    ("convergence", "a last limit is out by a millionth", alter("limit", "value", lambda v, _: v + 1, last_of_device)),
    ("convergence", "a last setpoint comes late", settle_late),
    ("fresh_witness", "a stamp is 2 s older", alter("witness", "value", lambda v, _: v - 2 * ONE)),
    ("fresh_limit", "a sensor was silent for 2.5 s", silence_a_sensor),
    ("fresh_limit", "a limit is 10 kW too high", alter("limit", "value", lambda v, _: v + 10 * ONE)),
    ("one_cut", "a beacon lay outside its zone's extremes", alter("witness", "value", lambda v, _: v + ONE * ONE)),
    ("one_version", "one sensor ran another edition", alter("limit", "value", lambda v, _: v + 10)),
    ("one_version", "a revision that nobody asked for", alter("limit", "revision", lambda *_: 999)),
    ("failsafe_value", "a wrong fail-safe", alter("limit", "value", lambda v, _: v + 1, lambda rows: ~rows.computed)),
    ("lapse", "a lease outlives its expiry", alter("limit", "expires", lambda v, _: v - 4 * ONE, last_of_device)),
    ("save_kept", "a save is not in the history", forget_a_save),
    ("save_kept", "a refusal is in the history", keep_a_refusal),
    ("save_order", "two saves change places", swap_saves),
    ("save_in_force", "a deploy never reaches an inverter", hide_the_last_deploy),
    ("save_in_force", "a fact never reaches an inverter", hide_a_fact),
    ("order", "a version is used twice", alter("limit", "version", lambda _, before: before)),
    ("revision_order", "a revision goes down", alter("limit", "revision", lambda _, before: before - 1)),
    ("duplicate", "a setpoint is actuated again", alter("limit", "value", lambda _, before: before, same_revision)),
    ("deadline", "some cuts land 1 s later", delay_cuts),
]
assert {check for check, _, _ in LIES} == {*CHECKS, "deadline"}


def failures(record, check):
    judge = Judge(record)
    return len(Deadline(judge).summary()["misses"]) if check == "deadline" else judge.all()[check]["broken"]


def doctor(record):
    """For each lie, whether its check finds more wrong than in the true record."""
    honest = {check: result["broken"] for check, result in Judge(record).all().items()}
    honest["deadline"] = failures(record, "deadline")
    caught = {}
    for check, name, lie in LIES:
        doctored = copy.deepcopy(record)
        lie(doctored)
        caught[f"{check}: {name}"] = failures(doctored, check) > honest[check]
    return caught
