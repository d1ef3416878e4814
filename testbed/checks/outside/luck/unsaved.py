"""A stop that was passed on with no leader meets lifts, retries, restarts and new keys. Overrides and schedules meet a rotation and then a restore."""
import re
from functools import partial
from time import sleep

from .bench import Case, Findings, needs, until
from .overrides import KEEPERS, Overridden
from .schedules import Scheduled


def stops(poletop: str) -> Findings:
    bench = Overridden(poletop)

    def stop_alone(flags: str, role: str = "administer") -> None:
        bench.kill(*KEEPERS[1:])
        bench.run(f"stop --timeout 4s {flags}", role)

    def mend() -> None:
        bench.start(*KEEPERS[1:])
        needs(lambda: bench.run("status").stdout.count("is following") == 2, "the keepers")

    stop_alone("--id first")
    mend()
    yield "an unsaved stop holds", bench.stays(0), bench.limits()
    bench.save("lift stop")
    yield "and is lifted", bench.soon(9) and bench.stays(9), bench.limits()
    bench.run("stop --id first")
    yield "its id is not applied again after that lift", bench.stays(9), bench.must("history --last 4")
    bench.run("lift stop")
    bench.save("stop --id second")
    bench.save("lift stop")
    needs(lambda: bench.soon(9), "the lift")
    stop_alone("--id second")
    mend()
    yield "nor is a saved one's, when it is repeated with no leader", bench.soon(9) and bench.stays(9), bench.must("history --last 4")
    bench.run("lift stop")
    bench.network.isolate([KEEPERS[0]])
    for line in ("stop", "lift stop") * 2:
        bench.save(line)
    needs(lambda: bench.soon(9), "the lift")
    bench.kill(*KEEPERS[1:])
    bench.network.heal()
    said = bench.run("stop --timeout 4s").stdout
    yield "a keeper that missed the last lifts passes a new stop on", bench.soon(0), said
    mend()
    yield "and those lifts do not end it", bench.stays(0), bench.must("history --last 4")
    bench.run("lift stop")
    bench.save("revoke --operator operate")
    needs(lambda: bench.soon(9), "the lift")
    stop_alone("", "operate")
    yield "a revoked operator's stop is not passed on", bench.stays(9), bench.limits()


def rotated(poletop: str, field: str) -> Findings:
    bench = Scheduled(poletop, 45)

    def rotate() -> None:
        generation = re.findall(r"generation (\d+)", bench.must("rotate issue --all"))[0]
        needs(lambda: bench.run(f"rotate retire --all --below {generation}").returncode == 0, "the old keys retired")

    def is_right() -> bool:
        return until(lambda: not bench.wrong() + bench.behind(), 12) and not until(bench.wrong, 5)

    for _ in range(2):
        for _ in range(4):
            bench.override()
        bench.schedule()
        bench.back_up()
        bench.lift()
        bench.override()
        rotate()
        yield "overrides, lifts and rows outlast a rotation", is_right(), bench.wrong() + bench.behind()
        others = [it for it in bench.processes if it not in KEEPERS] * (field == "off")
        bench.kill(*KEEPERS, *others)
        bench.wipe(*KEEPERS)
        bench.start(*KEEPERS)
        bench.save("restore night.backup --yes")
        bench.start(*others)
        sleep(5)
        yield "and a restore from before it", is_right(), bench.wrong() + bench.behind()
        yield "the keepers list just those", {it["name"] for it in bench.ask("overrides")["overrides"]} == set(bench.standing()), bench.must("overrides")
        bench.schedule()
        bench.lift()
        sleep(5)
        yield "later saves take effect", is_right(), bench.wrong() + bench.behind()


CASES: dict[str, Case] = {"override_unsaved": stops, **{f"override_rotated_{field}": partial(rotated, field=field) for field in ("on", "off")}}
