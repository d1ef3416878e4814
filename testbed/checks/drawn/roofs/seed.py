"""Plays one seed and judges it."""

import time
from collections.abc import Callable
from math import inf
from pathlib import Path

from rig.sep2 import PATIENCE_S
from rig.waiting import background, until

from .changes import CHANGES, rows
from .faults import FAULTS, LEADER, revive_clients
from .judge import LAG_S, POLL_S, RECOVERY_S, Judge, Record, Trouble
from .play import Play
from .stage import GATEWAYS

# If this process wakes so late, the machine has paused the others too.
STALL_S = 1


def note_stalls(play: Play) -> None:
    while True:
        before = time.time()
        time.sleep(0.1)
        # The clients write to the same disk.
        with open("pulse", "a") as pulse:
            pulse.write(".")
        if (after := time.time()) - before > STALL_S:
            play.say(f"the machine has stalled for {after - before:.1f} s")
            for troubles in play.record.troubles.values():
                troubles.append(Trouble(before, after, ends_the_lease=True, is_a_silence=True))


def wait(play: Play, end: float) -> None:
    while (left := end - time.time()) > 0:
        time.sleep(min(left, 0.5))
        revive_clients(play)


def act(play: Play, seconds: float) -> None:
    """Each seed leaves some kinds of act out, so that the others come thickly."""
    rng, began = play.rng, time.time()
    faults = rng.choice([0, 0.5, 0.8])
    acts: dict[Callable[[Play], None], float] = {it: n for it, n in CHANGES.items() if it is rows or rng.random() < 0.6}
    acts |= {it: n for it, n in FAULTS.items() if rng.random() < faults}
    while play.second < seconds:
        wait(play, began + play.second)
        play.undo_due(play.second)
        (chosen,) = rng.choices(list(acts), list(acts.values()))
        if chosen in FAULTS or LEADER not in play.undos:
            chosen(play)
        play.second += rng.choice([0, 0.5, 2, 4, 8])
    play.undo_due(inf)


def play_seed(poletop: Path, seed: int, seconds: float, is_timed: bool) -> list[str]:
    play = Play(poletop, seed)
    stage, record = play.stage, play.record
    judges = [Judge(record, home, output) for home in play.saved.homes for output in play.outputs]
    background(note_stalls, play)
    play.open()
    if not is_timed:
        play.trouble(GATEWAYS, ends_the_lease=True).is_a_silence = True
    act(play, seconds)
    if is_timed:
        wait(play, time.time() + RECOVERY_S + LAG_S + POLL_S)

    def astray() -> list[str]:
        """Those that lack what they would have if nothing had ever been late."""
        revive_clients(play)
        calm, at = Record([record.revisions[-1]]), time.time()
        for home, changes in record.volts.items():
            calm.troubles[home], calm.volts[home] = [], [(0, volts) for _, volts in changes if volts]
        allowed = {(it.home, it.output): Judge(calm, it.home, it.output).allowed(at) for it in judges}
        had = {key: (stage.applied(*key) or [(0, None)])[-1][1] for key in allowed}
        return [
            f"{key} ends at {had[key]}, not at one of {sorted(it)}" for key, it in allowed.items() if had[key] not in it
        ]

    found = astray() if not is_timed and not until(lambda: not astray(), PATIENCE_S, 0.5) else []
    end = time.time()
    for trouble, _ in play.troubles:
        trouble.is_dead &= is_timed
    found += [f"{name} has exited with {status}" for name, status in stage.dead().items()]
    stage.kill(*stage.processes)
    for judge in judges:
        applied = [it for it in stage.applied(judge.home, judge.output) if it[0] < end]
        play.say(f"{judge.home} {judge.output}: {[(round(at - play.began, 2), watts) for at, watts in applied]}")
        found += [f"at {at - play.began:.1f} s {what}" for at, what in judge.breaches(applied, end)]
    return found
