"""Operators who give overrides, stops and schedules throughout every episode, and rest in the lulls."""
import itertools
import random
import threading
import time
from collections.abc import Callable
from typing import Any

from .operators import Operators


class Dispatcher:
    def __init__(self, operators: Operators, model: Any, seed: int) -> None:
        self.operators, self.model, self.rng = operators, model, random.Random(seed)
        self.bounds = iter(self.rng.sample(range(1, 10000), 9999))  # Each is used once, and so names its override.
        self.rows = itertools.count(30000)
        self.standing: list[tuple[str, str]] = []  # owner and name
        self.resting = threading.Event()
        self.threads: list[threading.Thread] = []

    def work(self) -> None:
        self.resting.clear()
        self.threads = [threading.Thread(target=self._repeat, args=[act], daemon=True) for act in (self._bound_or_lift, self._schedule)]
        for thread in self.threads:
            thread.start()

    def rest(self) -> None:
        self.resting.set()
        for thread in self.threads:
            thread.join()

    def _repeat(self, act: Callable[[], None]) -> None:
        while not self.resting.wait(self.rng.uniform(0, 3)):
            act()

    def _bound_or_lift(self) -> None:
        rng, stops = self.rng, [it for it in self.standing if it[1] == "stop"]
        if stops or rng.random() < len(self.standing) / 6:
            who, name = rng.choice(stops or self.standing)
            if self.operators.change(["lift", name], who=who, lifts=name) or self._is_gone(name):
                self.standing.remove((who, name))
            return
        who = rng.choice(["ann", "bob"])
        if rng.random() < 0.15:
            self.standing.append((who, "stop"))
            self.operators.change(["stop"], who=who, bounds=["stop", "limit", 0, []])
            return
        most, table = next(self.bounds), rng.choice(["feeder", "bus", "bus", "inverter"])
        on = [f"{table}/{it}" for it in rng.sample(list(self.model[table]), 1 + len(self.model[table]) // 6)]
        self.standing.append((who, f"wo-{most}"))
        self.operators.change(["override", f"wo-{most}", "export", "--on", *on, "--at-most", str(most), "--reason", "work"], who=who, bounds=[f"wo-{most}", "export", most, on])

    def _is_gone(self, name: str) -> bool:
        answer = self.operators.read("overrides")
        return bool(answer) and all(it["name"] != name for it in answer["overrides"])

    def _schedule(self) -> None:
        rng, rows = self.rng, []
        for inverter in rng.sample(list(self.model["inverter"]), rng.choice([3, len(self.model["inverter"]) // 3])):
            begins = int(time.time()) + rng.randint(-5, 5)
            for _ in range(rng.randint(1, 6)):
                ends = begins + rng.choice([4, 9, 30])
                rows.append((inverter, begins, ends, next(self.rows) if rng.random() < 0.9 else None))
                begins = ends + rng.choice([0, 0, 5])
        path = self.operators.work / f"day{next(self.rows)}.csv"
        path.write_text("inverter,from,until,kw\n" + "".join(f"{it},{_date(begins)},{_date(ends)},{kw or 'none'}\n" for it, begins, ends, kw in rows))
        self.operators.change(["schedule", "envelope", "--from", str(path), "--no-wait"], who="cyd", envelope=rows)


def _date(second: int) -> str:
    return time.strftime("%FT%TZ", time.gmtime(second))
