"""Every keeper dies at some moment of a deploy. With no keeper, either no device of a scope takes the new program, or all do."""
import random
from collections import Counter, defaultdict
from functools import partial
from time import sleep

from .bench import Case, Findings, needs, now, until, write
from .storm import GRIDS, verdict
from .totals import Totals

LOG = "**/*.redb"
# What else befalls a pole just then.
COMPANY = {"alone": [], "pole": ["kill", "wipe", "pause", "cut", "deaf"]}


def activation(poletop: str, grid: str, company: str) -> Findings:
    bench = Totals(poletop, grid, "standard")
    keepers = [it["name"] for it in bench.ask("status")["keepers"]]
    broken, outcomes = defaultdict[str, list[object]](list), Counter[str]()

    def editions(buses: list[str]) -> set[float | None]:
        return {bench.clients[bus].held(bus, "stir") for bus in buses}

    def logs() -> list[int]:
        return [it.stat().st_mtime_ns for keeper in keepers for it in (bench.folder(keeper) / "data").glob(LOG)]

    while now() < bench.ready + 170:
        edition, since = outcomes["deploys"] + 1, now()
        write("program.rules", bench.program.format(edition=edition))
        line = f"deploy program.rules --yes --insist --timeout 30s --id edition-{edition}"
        logged = logs()
        bench.spawn("operator", line)
        needs(lambda: logs() != logged, "the deploy reach a disk")  # noqa: B023
        sleep(after := round(random.uniform(0, 0.35), 2))
        bench.kill(*keepers, "operator")
        killed = now()
        if COMPANY[company]:
            bench.fault(random.choice(COMPANY[company]), [it for it in bench.controllers if it not in keepers], [0, 1, 2.5])
        sleep(killed + 6 - now())
        story = (round(killed, 2), f"{after} s after it was logged", *bench.near(killed + 0.5))
        held = [editions(scope) for scope in bench.scope.values()]
        outcomes.update(["deploys", "none took it" if editions(bench.gateways) == {edition - 1} else "it began"])
        broken["each scope is wholly on the old program or the new"] += [(*story, it) for it in held if it not in ({edition - 1}, {edition})][:1]
        spells = [(bus, it, stood) for bus, it, stood in bench.spells() if it.at > since]
        broken["no device fails safe"] += [(*story, bus, round(it.at - killed, 2), round(stood, 2)) for bus, it, stood in spells if it.source != "rule"][:1]
        broken["no total is short"] += [(*story, bus, it) for bus, it, _ in spells if it.source == "rule" and it.value != (1 << len(bench.scope[bus])) - 1][:1]
        bench.start(*keepers)
        bench.must(line)
        broken["with a leader it is in force within 5 s"] += [story] * (not until(lambda: editions(bench.gateways) == {outcomes["deploys"]}, 5))
        sleep(1)
    for promise, cases in broken.items():
        yield verdict(promise, cases, outcomes["deploys"])
    yield "for information", True, dict(outcomes)


CASES: dict[str, Case] = {f"activation_{grid}_{company}": partial(activation, grid=grid, company=company) for grid in GRIDS for company in COMPANY}
