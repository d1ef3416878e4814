"""Operators keep asking `why`, `watch` and `shadow` in a storm. Each answer is compared with what the equipment sent and got."""
import json
import random
from collections import Counter, defaultdict
from collections.abc import Callable
from functools import partial
from typing import Any

from .bench import Case, Findings, now, write
from .storm import GRIDS, OUTPUTS, PROGRAM, Storm, verdict


class Looking(Storm):
    def __init__(self, poletop: str, grid: str, links: str) -> None:
        super().__init__(poletop, grid, links)
        self.cases, self.broken = Counter[str](), defaultdict[str, list[object]](list)
        write("shadow.rules", PROGRAM.format(edition=0).replace("local(B, T) if", "local(B, T + 1) if"))
        self.must("deploy --shadow shadow.rules")

    def check(self, promise: str, is_kept: object, *seen: object) -> None:
        self.cases[promise] += 1
        if not is_kept:
            self.broken[promise].append((round(now(), 2), *seen))

    def look(self, line: str) -> Any:
        done = self.run(f"{line} --json", "view")
        self.check(f"`{line.split()[0]}` answers", done.stdout, line, done.stderr)
        return json.loads(done.stdout or "{}")

    def why(self, viewer: int) -> None:
        """Two viewers ask of different buses, since one would otherwise share an answer that the other had begun."""
        bus, asked = random.choice(self.gateways[viewer::2]), now()
        for it in self.look(f"why {bus[4:]} --all").get("outputs", []):
            self.check("`why` agrees with the reference", not it["disagreement"], bus, it["output"], it["disagreement"])
            if it["output"] in OUTPUTS:
                writes, shown = self.clients[bus].of(bus, it["output"]), it["setpoint"] or {}
                if shown.get("source") == "rule":
                    self.check("`why` shows a write that was made", any((w.version, w.value) == (shown["version"], shown["value"]) for w in writes), bus, it["output"], shown)
                if it["reason"]["kind"] == "rule" and shown.get("source") == "rule":
                    self.check("`why`'s rule gives that value", it["reason"]["winner"]["value"] == shown["value"], bus, it["output"], shown, it["reason"])
                if not self.is_troubled(asked):
                    self.check("with no fault, `why` names the rule", it["reason"]["kind"] == "rule", bus, it["output"], it["reason"])
            for reading in it["readings"]:
                if reading["input"] == "beat":
                    stamps = (round(at - self.began, 3) for at in self.sent[f"bus/{reading['device']}"] if at > asked - 2.5)
                    self.check("`why` shows fresh readings that were taken", reading["values"][1]["value"] in stamps, bus, reading, asked - self.began)

    def watch(self) -> None:
        asked = now()
        if answer := self.look("watch cut --once"):
            for name, value, source in answer["table"]["rows"]:
                if source == "rule":
                    writes = self.clients[f"bus/{name}"].of(f"bus/{name}", "cut")
                    self.check("`watch` shows a value that was in force", any(it.value == value and (it.expires or 0) > asked - 2 for it in writes), name, value)
                if not self.is_troubled(asked):
                    self.check("with no fault, `watch` shows every value", source == "rule", name, source)
        asked = now()
        if answer := self.look("watch all --once"):
            for pool, digits, oldest, _ in answer["table"]["rows"]:
                if all(key[0] != pool for key in answer["doubtful"]):
                    count = next(len(self.witnesses[f"bus/{feeder}0"]) for feeder, (its, _) in self.feeders.items() if its == pool)
                    is_whole = all(round(digits * 10) // 100**n % 100 for n in range(count))
                    self.check("a row that is not in doubt is whole", is_whole, pool, digits, answer["doubtful"])
                    self.check("and no older than is said", asked - self.began - oldest < answer["freshness"]["oldest_ms"] / 1000 + 0.25, pool, asked - self.began - oldest, answer["freshness"])

    def shadow(self) -> None:
        asked = now()
        for it in self.look("shadow").get("outputs", []):
            if it["output"] in ("cut", "local") and not self.is_troubled(asked):
                self.check("with no fault, a shadow differs where it should", it["different"] == it["devices"] * (it["output"] == "local") and not it["shadow"]["failsafes"], it)

    def is_troubled(self, since: float) -> bool:
        return bool(self.harmed) or any(since < end + 5 for _, end, _, _ in self.faults)


def looking(poletop: str, grid: str, kind: str) -> Findings:
    bench = Looking(poletop, grid, "harsh" if kind == "harsh" else "standard")
    bench.rage([*((partial(Looking.why, viewer=n), 0.5) for n in (0, 1)), (Looking.watch, 1), (Looking.shadow, 5), *KINDS[kind]])
    for promise, cases in bench.cases.items():
        yield verdict(promise, bench.broken[promise], cases)
    if kind == "still":
        yield verdict("looking costs no fail-safe", [(key, it) for key, writes in bench.series().items() for it in writes if it.source != "rule" and it.at > bench.ready], 1)


KINDS: dict[str, list[tuple[Callable[[Looking], None], float]]] = {
    "still": [], "harsh": [], "swaps": [(Storm.hosts_swap, 0)], "saves": [(Storm.save, 2)],
    "faults": [(Storm.host_fails, 1), (Storm.gateway_fails, 2), (Storm.save, 4)],
}
CASES: dict[str, Case] = {f"looking_{grid}_{kind}": partial(looking, grid=grid, kind=kind) for grid in GRIDS for kind in KINDS}
