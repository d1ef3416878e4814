"""Spoils a sound record in one way at a time, to show in every run that each check can fail."""

from copy import deepcopy
from dataclasses import replace
from decimal import Decimal

import judge
from record import Record


def computed(record):
    """One bus's writes, and the place among them of a computed setpoint that followed another."""
    writes = record.writes["b3"]
    return writes, next(n for n in range(1, len(writes)) if writes[n - 1].source == writes[n].source == "rule")


def wrong_value_in_a_lull(record):
    _, end, _ = record.lulls[0]
    [write for write in record.writes["b3"] if write.at < end][-1].value -= 10


def lease_too_long(record):
    writes, n = computed(record)
    writes[n].leases.append((writes[n].at, writes[n].at + record.lease_s + 0.01))


def sample_never_taken(record):
    writes, n = computed(record)
    writes[n].value += 9000


def sample_read_by_another_edition(record):
    writes, n = computed(record)
    writes[n].value += 10000


def fact_of_another_revision(record):
    writes, n = computed(record)
    writes[n].value += Decimal("0.01")


def undeclared_failsafe(record):
    writes, n = computed(record)
    writes[n].failsafe -= 1


def lapse_never_written(record):
    record.outages["b3"] = []
    record.writes["b3"] = record.writes["b3"][:computed(record)[1]]


def lapse_written_late(record):
    record.outages["b3"], record.stalls = [], []
    writes, n = computed(record)
    writes[n].at = max(expires for _, expires in writes[n - 1].leases) + judge.LAPSE_SEEN_WITHIN_S + 0.01


def place_of_another_model(record):
    writes, n = computed(record)
    samples = list(judge.samples_in(record, "b3", writes[n]).values())
    writes[n].value += judge.encode(samples[::-1], 0, 0) - judge.encode(samples, 0, 0)


def reaction_too_slow(record):
    start, record.stalls = next(taken for bus, _, taken, _ in judge.reactions(record) if bus == "b3"), []
    record.writes["b3"] = [write for write in record.writes["b3"] if not start < write.at < start + judge.DEADLINE_S + 0.01]


def needless_failsafe(record):
    next(write for write in record.writes["b3"] if write.at > record.timed[0][0]).source = "lapse"


def failsafe_in_an_upgrade(record: Record) -> None:
    next(write for write in record.writes["b3"] if write.at > record.upgrades[0][0]).source = "lapse"


def save_forgotten(record):
    del record.history[1]


def save_applied_twice(record):
    record.history.append((record.history[1][0], 999))


def fact_forgotten(record):
    record.marks.popitem()


def version_repeated(record):
    writes, n = computed(record)
    writes[n].version = writes[n - 1].version


def revision_falls(record):
    record.writes["b3"][-1].revision = 1


def written_again(record):
    writes, n = computed(record)
    writes[n] = replace(writes[n - 1], at=writes[n - 1].at + 0.001, version=writes[n].version)


FORGERIES = {
    judge.convergence: [wrong_value_in_a_lull],
    judge.stale: [lease_too_long, sample_never_taken, place_of_another_model],
    judge.mixed_revision: [sample_read_by_another_edition, fact_of_another_revision],
    judge.failsafe: [undeclared_failsafe, lapse_never_written, lapse_written_late],
    judge.lost_save: [save_forgotten, save_applied_twice, fact_forgotten],
    judge.order: [version_repeated, revision_falls],
    judge.duplicate: [written_again],
    judge.deadline: [reaction_too_slow],
    judge.undisturbed: [needless_failsafe],
    judge.upgraded: [failsafe_in_an_upgrade],
}


def checks_for(record):
    return judge.CHECKS + (judge.TIMED_CHECKS if record.timed else []) + ([judge.upgraded] if record.upgrades else [])


def forgeries_are_caught(record):
    for check in checks_for(record):
        for forge in FORGERIES[check]:
            forged = deepcopy(record)
            forge(forged)
            yield None if any(check(forged)) else f"{check.__name__} passed the forgery {forge.__name__}"
