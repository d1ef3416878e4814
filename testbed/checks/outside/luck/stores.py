"""What was saved outlasts an upgrade and a restore. `POLETOP_BEFORE` names an earlier build."""
import os
import random
import signal
from functools import partial
from pathlib import Path
from time import sleep

from rig.modbus import Device

from .bench import KEEPERS, POLES, Bench, Case, Client, Findings, Readings, needs, now, until, write

PROGRAM = """table bus(id; controller) at controller.
table relay(id; bus) at bus.
table breaker(id; bus) at bus.
fact cap(relay; kw: number) at relay.
fact wanted(breaker; n: number) at breaker.
input fault(relay; on: number) at relay.
state tripped(relay; on: 0..1 starts 0) at relay kept.
output limit(relay; kw: number) at relay take min.
output close(breaker; n: number) at breaker hold.
failsafe limit(R, -1) if relay(R, _).
next tripped(R, 1) if fault(R, 1).
limit(R, {most} - {most} * T) if tripped(R, T).
limit(R, Kw) if cap(R, Kw).
close(B, N) if wanted(B, N).
"""
RELAYS = {"plain": 100, "tripped": 0, "capped": 40, "timed": 30, "freed": 100, "modelled": 60}  # and the limit of each


class Lived(Bench):
    """A cluster that has something of every kind on its disks."""

    def __init__(self, poletop: str, puts: int = 0) -> None:
        super().__init__(poletop)
        self.init(bus=["id,controller", "a,p1", "b,p2"], relay=["id,bus", *(f"{name},a" for name in RELAYS)], breaker=["id,bus", "k,b"], cap=["relay,kw", "freed,5", "modelled,60"])
        self.breaker, self.fault = Device(), 1
        write("map.toml", "signs_of_life = []", "[input.flow]", "kw = { address = 9 }", "[output.close]", "address = 2", "read_back = false")
        self.wire("bus/b", "[[modbus]]", 'device = "breaker/k"', self.breaker.place, f'map = "{os.path.abspath("map.toml")}"')
        self.nodes = [*self.controllers, "bus/a", "bus/b"]
        self.start(*self.nodes)
        self.client = Client(self, "bus/a", [f"relay/{name}" for name in RELAYS], self._measure)
        self.deploy(PROGRAM.format(most=90))
        self.deploy(PROGRAM.format(most=100), "--yes")
        for n in range(puts):
            self.must(f"put cap relay=capped kw={n}")
        for line in ("put cap relay=capped kw=40 --id once", "put cap relay=timed kw=35", "put cap relay=timed kw=30 --for 8h", "delete cap relay=freed",
                     "put wanted breaker=k n=1", "revoke --operator view"):
            self.must(line)
        needs(lambda: self.limits() == RELAYS and self.breaker.writes, "control")
        self.fault = 0
        sleep(2)

    def _measure(self) -> Readings:
        return {(f"relay/{name}", "fault"): {"on": self.fault * (name == "tripped")} for name in RELAYS}

    def limits(self) -> dict[str, float | None]:
        return {name: self.client.held(f"relay/{name}", "limit") for name in RELAYS}

    def records(self) -> list[tuple[int, str, str]]:
        return [(it["revision"], it["what"], it["statement"]) for it in self.ask("history --last 5000 --timeout 40s")["records"]]

    def is_whole(self, history: list[tuple[int, str, str]], since: float) -> Findings:
        yield "the history is whole", self.records()[:len(history)] == history, f"{len(history)} records"
        yield "control is as it was", until(lambda: self.client.of("relay/plain", "limit")[-1].at > since and self.limits() == RELAYS, 30), self.limits()
        self.must("put cap relay=capped kw=40 --id once")
        yield "an old id is not applied again", sum('"once"' in (it[2] or "") for it in self.records()) == 1, ""
        yield "a revoked operator stays so", self.run("facts", "view").returncode != 0, ""
        self.must("delete cap relay=timed")
        self.must("rollback --yes")
        wanted = RELAYS | {"timed": 35, "plain": 90, "freed": 90}
        yield "a rollback, and the row under a timed one, work", until(lambda: self.limits() == wanted, 6), self.limits()
        self.must("put wanted breaker=k n=2")
        until(lambda: len(self.breaker.writes) > 1, 6)
        yield "each command was sent once", [value for _, value in self.breaker.written(2)] == [1, 2], self.breaker.written(2)
        yield "the latch was never lifted", all(it.value <= 0 for it in self.client.of("relay/tripped", "limit") if it.at > since), ""
        versions = [it.version for it in self.client.of("relay/plain", "limit") if it.version]
        yield "versions rise", versions == sorted(versions), ""


def upgrade(poletop: str, how: str) -> Findings:
    bench = Lived(os.environ["POLETOP_BEFORE"], puts=1100 * (how == "archive"))
    history, since = bench.records(), now()
    bench.poletop = poletop
    if how in ("rolling", "gateways_first"):
        for node in bench.nodes[::1 if how == "rolling" else -1]:
            bench.kill(node, how=signal.SIGTERM)
            bench.start(node)
            sleep(4)
    else:
        bench.kill(*bench.nodes)
        if how == "one_disk_lost":
            bench.wipe("s2")
        for _ in range(25 * (how in ("interrupted", "archive"))):
            bench.start(*bench.nodes)
            sleep(random.uniform(0, 0.25))
            bench.kill(*bench.nodes)
        bench.start(*bench.nodes)
    yield from bench.is_whole(history, since)


def restore(poletop: str, keepers: str, field: str, revokes: bool = False) -> Findings:
    """Much is saved after a backup. The keepers then go on running or are lost, once or twice, while the field runs or is off."""
    bench = Lived(poletop)
    bench.must("backup night.backup")
    history, whole = bench.records(), Path("night.backup").read_bytes()
    for name, content in {"short": whole[:-20], "flipped": whole[:999] + bytes([whole[999] ^ 1]) + whole[1000:], "empty": b""}.items():
        Path(name).write_bytes(content)
        yield f"a backup that is {name} is refused", bench.run(f"restore {name} --yes").returncode == 1, ""
    outside = [*POLES[:3], "bus/a", "bus/b"]
    for turn in range(2 if keepers == "lost_twice" else 1):
        for n in range(30):
            bench.must(f"put cap relay=plain kw={n}")
        bench.deploy(PROGRAM.format(most=80), "--yes")
        if not turn:
            bench.must("revoke --operator operate")
        if revokes:
            bench.must("revoke p4")
        for _ in range(2):
            bench.kill("bus/a")
            bench.start("bus/a")
            sleep(3.5)
        needs(lambda: bench.limits()["freed"] == 80, "the later program")
        bench.kill(*outside * (field == "off"))
        if keepers != "run":
            bench.kill(*KEEPERS)
            bench.wipe(*KEEPERS)
            bench.start(*KEEPERS)
        since = now()
        bench.must("restore night.backup --yes --timeout 40s")
        bench.must("put cap relay=plain kw=7 --timeout 20s")
        bench.start(*outside * (field == "off"))
        began = now()
        is_in_force = until(lambda: bench.limits() == RELAYS | {"plain": 7}, 40)
        yield "what is saved after a restore is soon in force", is_in_force and now() - began < (10 if field == "off" else 5), f"{now() - began:.1f} s, {bench.limits()}"
        bench.must("delete cap relay=plain")
    yield "an operator who was revoked after the backup stays so", until(lambda: bench.run("facts", "operate").returncode, 10), ""
    bench.deploy(PROGRAM.format(most=90), "--yes")
    bench.deploy(PROGRAM.format(most=100), "--yes")
    yield from bench.is_whole(history, since)
    revisions = [it.revision for it in bench.client.of("relay/plain", "limit")]
    yield "revisions never fall", revisions == sorted(revisions), ""


CASES: dict[str, Case] = {
    **{f"restore_{keepers}_{field}": partial(restore, keepers=keepers, field=field) for keepers in ("run", "lost", "lost_twice") for field in ("on", "off")},
    **{f"restore_revoked_{field}": partial(restore, keepers="lost", field=field, revokes=True) for field in ("on", "off")},
} | {
    f"upgrade_{how}": partial(upgrade, how=how)
    for how in ("at_once", "rolling", "gateways_first", "one_disk_lost", "interrupted", "archive") if "POLETOP_BEFORE" in os.environ}
