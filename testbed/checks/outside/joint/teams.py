"""The operators. Each team has a key of its own, and repeats a change until its outcome is known."""

import contextlib
import itertools
import random
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import astuple
from functools import partial
from typing import Any

from play.operators import Operators

from .model import ON_HOMES, ON_INVERTERS, Edition, Grid, Saved

LEASES = {
    "main": [2, 2, 10, 60],
    "market": [2, 10, 10, 60],
    "fleet": [10, 60],
    "billing": [10, 60],
    "roofs": [12, 60],
    "network": [12, 60],
}
OTHER_RIGHTS = {"market": ",fact:enrolled", "roofs": ",schedule:plan"}
KEYS = [f"{it}=administer,program:{it},fact:order_{it}{OTHER_RIGHTS.get(it, '')}" for it in LEASES if it != "main"]


class Teams:
    def __init__(self, operators: Operators, grid: Grid, saved: Callable[[], Saved], rng: random.Random) -> None:
        self.operators, self.grid, self.saved, self.rng = operators, grid, saved, rng
        self.programs, self.is_moving = ["main"], False
        self.leases = {"main": [2]}
        self.serials: dict[str, Iterator[int]] = defaultdict(lambda: itertools.count(1))
        self.deploys: dict[str, list[tuple[int, Edition]]] = defaultdict(list)
        self.chosen = rng.sample(list(grid.model["inverter"]), 8)

    def change(self, *words: object, who: str = "administer", **meaning: Any) -> int | None:
        revision: int | None = self.operators.change([str(it) for it in words], who, timeout=8, tries=20, **meaning)
        return revision

    def key(self, program: str) -> str:
        return "administer" if program == "main" else program

    def write(self, name: str, lease: int | None = None, is_loose: bool | None = None) -> tuple[Edition, str]:
        if is_loose is None:
            is_loose = name == "network" or (name not in ("main", "roofs") and self.rng.random() < 0.3)
        abstains = name == "network" or (name != "main" and self.rng.random() < 0.85)
        edition = Edition(
            name, next(self.serials[name]), lease or self.rng.choice(self.leases[name]), abstains, is_loose
        )
        path = self.operators.work / f"{name}-{edition.number}.rules"
        path.write_text(edition.text())
        return edition, str(path)

    def deploy(
        self, name: str, *flags: object, lease: int | None = None, is_loose: bool | None = None, **how: Any
    ) -> int | None:
        edition, path = self.write(name, lease, is_loose)
        sets = {f"program/{name}": astuple(edition)}
        if revision := self.change("deploy", path, "--yes", *flags, who=self.key(name), sets=sets, **how):
            self.deploys[name].append((revision, edition))
        return revision

    def roll_back(self, name: str) -> None:
        if self.deploys[name]:
            revision, edition = self.rng.choice(self.deploys[name][-3:])
            program, sets = ["--program", name] * (len(self.programs) > 1), {f"program/{name}": astuple(edition)}
            self.change("rollback", revision, *program, "--yes", who=self.key(name), sets=sets)

    def remove(self, name: str, **how: Any) -> None:
        shelve = [word for it in (f"order_{name}", "tag") for word in ("--shelve", it)]
        self.change("remove", name, "--yes", *shelve, who=name, sets={f"program/{name}": None}, **how)

    def set(self, fact: str, column: str, key: str, n: int | bool | None, who: str = "ann", **how: Any) -> None:
        """`None` deletes the row, and `True` puts one that has no number."""
        words = ["put" if n else "delete", fact, f"{column}={key}", *[f"n={n}"] * (n is not None and n is not True)]
        # Release 0.5.0, which runs only `main`, never waits.
        waiting = [] if len(self.programs) == 1 else ["--wait", "2s"] if fact == "tag" else ["--no-wait"]
        self.change(*words, *waiting, who=who, sets={f"{fact}/{key}": n}, **how)

    def order(self, name: str, feeder: str | None = None, level: int | None = None, **how: Any) -> None:
        serial = next(self.serials[f"order_{name}"])
        n = 600 + serial if name == "network" else (level or self.rng.randint(30, 80)) * 1000 + serial
        is_put = level or self.rng.random() < (0.5 if name == "network" else 0.8)
        self.set(
            f"order_{name}",
            "feeder",
            feeder or self.rng.choice(list(self.grid.buses)),
            n if is_put else None,
            self.key(name),
            **how,
        )

    def order_all(self, name: str, level: int) -> None:
        n, path = level * 1000 + next(self.serials[f"order_{name}"]), self.operators.work / f"{name}.csv"
        path.write_text("feeder,n\n" + "".join(f"{it},{n}\n" for it in self.grid.buses))
        sets = {f"order_{name}/{it}": n for it in self.grid.buses}
        self.change("put", f"order_{name}", "--from", path, "--no-wait", who=self.key(name), sets=sets)

    def toggle(self, fact: str, who: str) -> None:
        inverter = self.rng.choice(self.chosen)
        self.set(fact, "inverter", inverter, None if f"{fact}/{inverter}" in self.saved() else True, who)

    def stop(self, **how: Any) -> None:
        self.change("stop", who="bob", sets={"override/stop": ["all", 0]}, **how)

    def override(self, **how: Any) -> None:
        most, place = 100 + next(self.serials["override"]), f"feeder/{self.rng.choice(list(self.grid.buses))}"
        words = ["override", f"wo-{most}", "limit", "--at-most", most, "--on", place, "--reason", "work"]
        self.change(*words, who="bob", sets={f"override/wo-{most}": [place, most]}, **how)

    def lift(self, name: str, **how: Any) -> None:
        self.change("lift", name, who="bob", sets={f"override/{name}": None}, **how)

    def overrides(self) -> list[str]:
        return sorted(key.split("/")[1] for key in self.saved() if key.startswith("override/"))

    def envelopes(self, *flags: str, everyone: bool = False, **how: Any) -> None:
        kw, begins, names = next(self.serials["envelope"]), int(time.time()) - 60, list(self.grid.model["inverter"])
        rows = [
            (it, begins, begins + 7200, kw)
            for it in self.rng.sample(names, len(names) if everyone else len(names) // 3)
        ]
        self._schedule(
            "envelope",
            "inverter,from,until,kw",
            rows,
            flags,
            "cyd",
            sets={f"envelope/{it[0]}": kw for it in rows},
            **how,
        )

    def plan(self, *flags: str) -> None:
        """Two periods in a row, for some homes. The second of every other plan is looser than the fail-safe."""
        serial, begins, names = (
            next(self.serials["plan"]),
            int(time.time()) + self.rng.randint(6, 12),
            list(self.grid.model["home"]),
        )
        periods = [
            (begins, begins + 5, (100 + serial) / 1000),
            (begins + 5, begins + 10, (200 + serial + 500 * (serial % 2)) / 1000),
        ]
        rows = [(it, *period) for it in self.rng.sample(names, len(names) // 4) for period in periods]
        self._schedule("plan", "home,from,until,export_limit", rows, flags, "roofs", plans=rows)

    @contextlib.contextmanager
    def busy(self, pause: float = 2.5) -> Iterator[Callable[[], None]]:
        """Gives a function that has them begin nothing more. They finish what they have begun."""
        done = threading.Event()

        def work(act: Callable[[], None]) -> None:
            while not done.wait(random.uniform(0, 2 * pause)):
                act()

        acts = [*(partial(self._run_a_program, it) for it in self.programs), self._dispatch]
        threads = [threading.Thread(target=work, args=[act], daemon=True) for act in acts]
        for thread in threads:
            thread.start()
        try:
            yield done.set
        finally:
            done.set()
            for thread in threads:
                thread.join()

    def join(self) -> None:
        self.programs, self.leases = ON_INVERTERS + ON_HOMES, LEASES
        self.deploys.clear()

    def _run_a_program(self, name: str) -> None:
        luck = self.rng.random()
        is_absent = f"program/{name}" not in self.saved()
        if luck < (0.4 if is_absent else 0.08):
            self.roll_back(name)
        elif luck < 0.2 or is_absent:
            self.deploy(name)
        elif luck < 0.27 and name not in ("main", "roofs"):
            self.remove(name)
        elif name == "roofs":
            self.plan()
        elif luck < 0.5 and name in ("main", "market"):
            self.toggle(*{"main": ("tag", "ann"), "market": ("enrolled", "market")}[name])
        else:
            self.order(name)

    def _dispatch(self) -> None:
        standing, luck = self.overrides(), self.rng.random()
        if self.is_moving and self.rng.random() < 0.7:
            inverter = self.rng.choice(list(self.grid.wired))
            self.change(
                "grid",
                "put",
                "inverter",
                f"id={inverter}",
                f"bus={self.rng.choice(self.grid.wired[inverter])}",
                "--yes",
            )
        elif "stop" in standing or (standing and luck < 0.6):
            self.lift(standing[0])
        elif luck < 0.1:
            self.stop()
        elif luck < 0.3:
            self.override()
        else:
            self.envelopes()

    def _schedule(
        self, name: str, header: str, rows: list[Any], flags: tuple[str, ...], who: str, **meaning: Any
    ) -> None:
        def date(second: int) -> str:
            return time.strftime("%FT%TZ", time.gmtime(second))

        path = self.operators.work / f"{name}{next(self.serials['file'])}.csv"
        path.write_text(
            f"{header}\n" + "".join(f"{it},{date(begins)},{date(ends)},{kw}\n" for it, begins, ends, kw in rows)
        )
        self.change("schedule", name, "--from", path, "--no-wait", *flags, who=who, **meaning)
