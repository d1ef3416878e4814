"""Steps in which the leader is killed, while a client saves facts. Each then checks that all which was saved is still there."""

import csv
import json
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

from processes import Depots, wait_until
from steps import Steps

MOVED = 2200
# Kills the leader once this holds, and waits for the next.
Kill = Callable[[Callable[[], bool]], None]


class Faults(Steps):
    def _under_load(self, step: Callable[[Kill], str]) -> str:
        leader, is_over, was_in_time = self.cluster.leader(), threading.Event(), False

        def kill(is_time: Callable[[], bool]) -> None:
            nonlocal was_in_time
            was_in_time = wait_until(is_time, time.monotonic() + self.limit_s)
            self.cluster.kill([leader])
            self._await_leader()

        with ThreadPoolExecutor(1) as pool:
            stream = pool.submit(self._stream_facts, 0, lambda: not is_over.is_set())
            try:
                result = step(kill)
            finally:
                is_over.set()
        self.cluster.start([leader])
        records = json.loads(self._run("history", "-n", "1000000", limit_s=self.limit_s).printed)["records"]
        history, saved = {record["revision"]: record["what"] for record in records}, stream.result()
        broken = [f"revision {it} is lost" for it, what in saved.items() if history.get(it) != what]
        ids = [json.loads(record["statement"])[0] for record in records if record["statement"]]
        broken += ["a change was saved twice"] * (len(set(ids)) < len(ids)) + self.writers.broken
        verdict = f"BROKEN {len(broken)} times: {broken[0]}" if broken else f"all {len(saved)} facts kept"
        return f"{result}; {verdict}" + ("" if was_in_time else "; the kill missed its moment")

    def amid_a_blackout(self) -> str:
        """Once a tenth of the gateways have their permits. It is timed from the next leader."""

        def has_begun(relays: Depots) -> bool:
            return 10 * relays.totals.get("permitted", 0) >= len(self.buses)

        return self._under_load(lambda kill: self._permits(lambda relays: kill(lambda: has_begun(relays))))

    def amid_a_deploy(self) -> str:
        """It has a new rating for every inverter. The leader dies when it has compiled that, and begins to send it."""
        rows = self.site.rows("inverter")
        with open(self.site.grid / "inverter.csv", "w") as file:
            writer = csv.DictWriter(file, list(rows[0]), lineterminator="\n")
            writer.writeheader()
            writer.writerows(row | {"rated_kw": f"{float(row['rated_kw']) + 1:g}"} for row in rows)
        leader = self.cluster.leader()

        def step(kill: Kill) -> str:
            with ThreadPoolExecutor(1) as pool:
                deploy = pool.submit(self._deploy_grid, self._new_edition())
                wait_until(lambda: deploy.done() or self.cluster.says(leader, "compiling"), float("inf"))
                kill(lambda: not self.cluster.says(leader, "compiling") and not deploy.done())
                return deploy.result()

        return self._under_load(step)

    def after_a_move(self) -> str:
        """Each inverter moves to the bus of the next. The leader dies when the first holders have let go."""
        rows = self.site.rows("inverter")
        pairs = [(one, other) for one, other in pairwise(rows) if one["bus"] != other["bus"]]
        moves = {one["id"]: other["bus"] for one, other in pairs[:: max(1, len(pairs) // MOVED)][:MOVED]}
        (self.site.folder / "moves").mkdir(exist_ok=True)
        folder = self._sheet("moves/inverter.csv", "id,bus", map(",".join, moves.items())).parent
        if not self.writers.of_device:
            self.permits()

        def step(kill: Kill) -> str:
            saved = self._save("grid", "patch", "--put", folder, "--yes", is_grid_wide=False)
            let_go = self._permits(lambda relays: kill(lambda: 10 * relays.totals.get("let-go", 0) >= len(moves)))
            self.permits()
            arrived = sum(self.writers.of_device.get(f"inverter/{it}") == f"bus/{bus}" for it, bus in moves.items())
            return f"{saved}, let go in {let_go}, {arrived} of {len(moves)} arrived"

        return self._under_load(step)
