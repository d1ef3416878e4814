"""Draws homes and a program from a seed, and then acts, and keeps the record. No draw depends on what the system does."""

import random
import time
from collections.abc import Callable, Iterable
from pathlib import Path

from rig.files import write
from rig.sep2 import wait_until

from .judge import Record, Revision, Trouble
from .meaning import EXPORT, GENERATION, HIGH_V, NORMAL_V, Home, Program, Saved
from .stage import AGGREGATOR, GATEWAYS, Stage

HOMES = 6
# The first has a client of its own, and the second is never taken from the aggregator, which would be hung up on.
DIRECT, KEPT = "h0", "h1"


class Play:
    def __init__(self, poletop: Path, seed: int) -> None:
        self.rng = rng = random.Random(seed)
        # No two limits are alike, so that each shows where it came from.
        self.lows, self.highs = rng.sample(range(10, 2000, 10), 199), rng.sample(range(2000, 9000, 10), 700)
        self.outputs = rng.choice([[EXPORT], [EXPORT, GENERATION]])
        self.lease_s = rng.choice([24, 30, 60, 300])
        homes = {f"h{n}": self.draw_home(n) for n in range(HOMES)}
        self.saved = Saved(self.draw_program(), homes)
        self.shadow: Program | None = None
        self.is_in_band = rng.random() < 0.6
        self.stage = Stage(poletop, self.saved, self.is_in_band, rng.choice([None, None, DIRECT, AGGREGATOR]))
        self.record = Record([Revision(self.saved, 0, 0)], {it: [] for it in homes}, {it: [] for it in homes})
        # Each with the gateways whose homes they trouble.
        self.troubles: list[tuple[Trouble, set[str]]] = []
        # py20305 posts no more for a home once it has been refused, until it is restarted.
        self.unheard: dict[str, Trouble] = {}
        # What ends each fault, and at which second of the plan.
        self.undos: dict[str, tuple[float, Callable[[], None]]] = {}
        self.second, self.began = 0.0, time.time()

    def draw_home(self, n: int) -> Home:
        gateway, client = list(GATEWAYS)[(n + self.lease_s // 6) % len(GATEWAYS)], AGGREGATOR if n else DIRECT
        return Home(f"h{n}", gateway, client, self.rng.choice([0, 0, 6]), self.rng.random() < 0.75)

    def limit(self, share_of_low: float = 0.5) -> int:
        return (self.lows if self.rng.random() < share_of_low and self.lows else self.highs).pop()

    def draw_program(self) -> Program:
        lease_s = self.lease_s if self.rng.random() < 0.8 else self.rng.choice([24, 60, 300])
        failsafes = {it: self.limit(0.2) for it in self.outputs}
        usual = {it: watts + self.limit(1) for it, watts in failsafes.items() if self.rng.random() < 0.7}
        return Program(
            lease_s, failsafes, usual, self.limit(1), self.rng.choice(["none", "always", "measured", "measured"])
        )

    def say(self, what: str) -> None:
        print(f"{time.time() - self.began:6.1f} {what}", flush=True)

    def open(self) -> None:
        stage, start = self.stage, self.trouble(GATEWAYS, ends_the_lease=True)
        self.say(f"{self.saved.program}, in band: {self.is_in_band}, subscriber: {stage.subscriber}")
        for name, home in self.saved.homes.items():
            self.say(str(home))
            self.set_voltage(name, self.rng.choice([NORMAL_V, HIGH_V]))
        self.may_lose_readings(self.saved.homes)
        stage.start(*stage.controllers)
        stage.write_sources(self.saved)
        stage.deploy_file(Path("program.rules"))
        if self.is_in_band:
            for name in stage.clients[AGGREGATOR]:
                stage.save(f"put sep2_registered lfdi={stage.lfdis[name]} unix_s=0 category=0 --no-wait")
        stage.start_server()
        for client in stage.clients:
            stage.start_client(client)
        wait_until("the first limits", lambda: all(stage.applied(it, EXPORT) for it in self.saved.homes))
        start.end = time.time()

    def change(self, saved: Saved, line: str) -> None:
        self.say(f"change {len(self.record.revisions)}: {line}")
        self.saved, revision = saved, Revision(saved, time.time())
        self.record.revisions.append(revision)
        self.stage.write_sources(saved)
        self.stage.save(line)
        revision.answered = time.time()

    def set_voltage(self, name: str, volts: int) -> None:
        self.record.volts[name].append((time.time(), volts))
        write(f"{name}.volts", str(volts))

    def may_lose_readings(self, names: Iterable[str]) -> None:
        for name in names:
            self.record.volts[name].append((time.time(), None))

    def trouble(self, gateways: Iterable[str], is_dead: bool = False, ends_the_lease: bool = False) -> Trouble:
        """It begins now for their homes, and for any that come to them."""
        trouble, places = Trouble(time.time(), is_dead=is_dead, ends_the_lease=ends_the_lease), set(gateways)
        self.troubles.append((trouble, places))
        for name, home in self.saved.homes.items():
            if home.gateway in places:
                self.record.troubles[name].append(trouble)
        return trouble

    def pick_home(self, but: Iterable[str] = ()) -> tuple[str, Home]:
        name = self.rng.choice([it for it in self.saved.homes if it not in but])
        return name, self.saved.homes[name]

    def undo_due(self, second: float) -> None:
        for name, (due, undo) in sorted(self.undos.items(), key=lambda it: it[1][0]):
            if due <= second:
                del self.undos[name]
                self.say(f"ends: {name}")
                undo()
