"""Small lies told in a copy of a record. Each is named for the check that must notice it."""

import copy

import numpy as np

from judge import cuts, with_previous, witnesses
from record import S


def middle(mask):
    found = np.flatnonzero(mask)
    return found[len(found) // 2]


def lies(r):
    """Yields (check, lie, column of the writes, rows, new value)."""
    w, before, has_previous = with_previous(r)
    cut, witness = middle(cuts(r, w) & w.applied), middle(witnesses(r, w) & w.applied & (w.at < r.zero + 15 * S))
    final = middle((np.diff(w.device, append=-1) != 0) & cuts(r, w))
    handover = middle(has_previous & (w.controller != w.controller[before]))
    safe = middle(~w.rule & w.applied & ~r.is_bus[w.device])
    first = middle(w.rule & ~r.is_bus[w.device] & (w.at < r.zero) & ~cuts(r, w))
    sensor, last, _ = next(r.silences())
    quiet = (r.feeder[w.device] == r.feeder[sensor]) & ~r.is_bus[w.device] & ~w.rule & (w.expires > last + 2 * S)
    silent = {r.feeder[device] for device, _, _ in r.silences()}
    calm = [f for f in r.feeders.values() if not (r.hit(f, 0, r.zero + 4 * S) or f in silent or np.ptp(r.top[:, f]))]
    early = np.isin(r.feeder[w.device], calm) & cuts(r, w) & (w.at > r.zero) & (w.at < r.zero + 3 * S)
    slow = (w.device == w.device[middle(early)]) & (w.at > r.zero)
    yield "convergence", "a last setpoint is off by a millionth", "value", final, w.value[final] + 1
    yield "fresh", "a witness quotes a stamp 2 s older", "value", witness, w.value[witness] - 2000 * 10**11
    yield "fresh", "a witness quotes a voltage never sent", "value", witness, w.value[witness] + S // 2
    yield "fresh", "a cut quotes another power reading", "value", final, w.value[final] ^ 1
    yield "phantom", "a cut before any over-voltage", "value", first, 1000
    yield "one_version", "one sender ran another edition", "value", witness, w.value[witness] + 100 * S
    yield "one_version", "a cut is of another edition", "value", cut, w.value[cut] + 1000
    yield "failsafe", "a fail-safe has the wrong value", "value", safe, 0
    yield "failsafe", "a lease ran out with no lapse", "expires", final, w.at[final]
    yield "silence", "a rule's value is held through a silence", "rule", quiet, True
    yield "order", "a version goes back", "version", handover, w.version[before[handover]] - 1
    yield "order", "a revision goes back", "revision", handover, 0
    yield "duplicate", "a new writer repeats a version", "version", handover, w.version[before[handover]]
    yield "isolation", "a healthy feeder fails safe", "rule", early, False
    yield "deadline", "one inverter gets its cuts 1 s later", "at", slow, w.at[slow] + S


def doctored(r):
    """Yields (check, lie, record)."""
    for check, lie, column, row, value in lies(r):
        fake = copy.copy(r)
        fake.figures, fake.writes = {}, copy.copy(r.writes)
        setattr(fake.writes, column, getattr(r.writes, column).copy())
        getattr(fake.writes, column)[row] = value
        yield check, lie, fake
    fake = copy.copy(r)
    fake.history = r.history[1:]
    yield "saved", "an acknowledged change is not in the history", fake
    fake = copy.copy(r)
    fake.outages = r.outages + [(keeper, "kill", 0, r.end) for keeper in r.keepers[1:]]
    yield "saved", "one keeper alone acknowledged", fake
