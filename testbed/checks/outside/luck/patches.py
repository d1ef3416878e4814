"""Rows of the grid model are put and deleted one at a time. What is in force must be what the saved ones add up to."""
import random
import shlex
import signal
from collections import Counter
from collections.abc import Callable
from functools import partial
from itertools import pairwise
from pathlib import Path
from time import sleep

from .bench import Bench, Case, Client, Findings, needs, now, until
from .yard import each

PROGRAM = """table bus(id; controller) at controller.
table inverter(id; bus, rated: number) at bus.
fact tag(inverter; kw: number) at inverter.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, -1) if inverter(I, _, _).
limit(I, Rated * {factor}) if inverter(I, _, Rated).
limit(I, Kw) if tag(I, Kw).
"""
BUSES = {"a": "p1", "b": "p2", "c": "q1", "d": "q2"}
INVERTERS = ["i0", "i1", "i2", "i3", "I0", " i0", "i,4", "i;5", 'i"6', "é7", "i\t8", "sep=;"]
FORMS = {"plain": "id,bus,rated,note\ni0,a,1,\ni1,b,2,\n", "windows": '\ufeffID,Bus,Rated,note\r\ni0,a,1,"two\r\nlines"\r\n,,,\r\n"i1",b,2,x',
         "semicolons": "sep=;\nid;bus;rated;note\ni0;a;1;x,y\n\ni1;b;2;\n;;;", "tabs": "id\tbus\trated\tnote\ri0\ta\t1\t\ri1\tb\t2\t\r"}


class Patched(Bench):
    def __init__(self, poletop: str, form: str = "plain") -> None:
        super().__init__(poletop, abroad=["q1", "q2", "q3"], keepers=[f"s{n}" for n in "12345"])
        self.init(bus=["id,controller", *(f"{bus},{pole}" for bus, pole in BUSES.items())], tag=["inverter,kw"])
        Path("cluster/grid/inverter.csv").write_bytes(FORMS[form].encode())
        self.start(*self.controllers, *(f"bus/{bus}" for bus in BUSES))
        self.clients = {bus: Client(self, f"bus/{bus}", [f"inverter/{it}" for it in INVERTERS], dict) for bus in BUSES}
        self.deploy(PROGRAM.format(factor=1))
        needs(lambda: len(self.served()) == 2, "control")

    def served(self) -> set[tuple[str, str, float]]:
        return {(it, bus, limit) for bus, client in self.clients.items() for it in INVERTERS if (limit := client.held(f"inverter/{it}", "limit") or 0) > 0}


def amid_faults(poletop: str, form: str) -> Findings:
    bench, end = Patched(poletop, form), now() + 110
    sent: dict[str, tuple[str, tuple[str, int] | None, int]] = {}  # by id: the inverter, its row, and the exit status
    disks: dict[str, Callable[[], None]] = {}
    faults = Counter[str]()

    def operate(who: int) -> None:
        while now() < end:
            name, inverter = f"{who}-{now()}", random.choice(INVERTERS)
            row = (random.choice(list(BUSES)), random.randint(1, 999)) if random.random() < 0.7 else None
            line = f"put inverter bus={row[0]} rated={row[1]}" if row else "delete inverter"
            sent[name] = inverter, row, bench.run(f"grid {line} {shlex.quote('id=' + inverter)} --id {name} --timeout 4s").returncode
            sleep(random.uniform(0, 0.3))

    def harm() -> None:
        while now() < end:
            lines = [line.split() for line in bench.run("status --timeout 3s").stdout.splitlines() if line.startswith("keeper")]
            if sum(line[-1] in ("following", "leader") for line in lines) < 5:
                sleep(0.3)
                continue
            leader, how = next(line[1] for line in lines if line[-1] == "leader"), random.choice(["kill", "wipe", "old", "pause", "cut", "all"])
            faults[how] += 1
            if how == "pause":
                bench.send(signal.SIGSTOP, leader)
            elif how == "cut":
                bench.network.isolate([leader], random.random() < 0.5)
            else:
                bench.kill(*(nodes := bench.keepers if how == "all" else [leader, f"bus/{random.choice(list(BUSES))}"]))
                if how == "wipe":
                    bench.wipe(*nodes)
                elif how == "old" and leader in disks:
                    disks[leader]()
                else:
                    disks.update({node: bench.copy_disk(node) for node in nodes})
                bench.start(*nodes)
            sleep(3)
            bench.send(signal.SIGCONT, leader)
            bench.network.heal()
            sleep(2)

    each({"harm": harm} | {str(who): partial(operate, who) for who in range(4)})
    sleep(3)
    saved = [it["statement"].split('"')[1] for it in bench.ask("history --last 9000 --timeout 40s")["records"] if it["statement"]]
    rows: dict[str, tuple[str, int] | None] = {"i0": ("a", 1), "i1": ("b", 2)}
    rows.update(sent[name][:2] for name in saved if name in sent)
    wanted = {(inverter, *row) for inverter, row in rows.items() if row}
    yield "each saved patch is in the history once, and no refused one", all(saved.count(name) in {0: [1], 1: [0], 3: [0, 1]}[status] for name, (_, _, status) in sent.items()), \
        f"by exit status: {dict(Counter(status for _, _, status in sent.values()))}, amid {dict(faults)}"
    yield "their sum is in force", until(lambda: bench.served() == wanted, 8), bench.served() ^ wanted
    bench.must("backup night.backup")
    for what in ("a blackout that empties all but the keepers' disks", "a restore"):
        nodes = list(bench.processes)
        bench.kill(*nodes)
        bench.wipe(*(it for it in nodes if (it in bench.controllers if what == "a restore" else it not in bench.keepers)))
        bench.start(*nodes)
        bench.must("restore night.backup --yes --timeout 40s" if what == "a restore" else "facts --timeout 40s")
        sleep(2.5)
        yield f"and so it is after {what}", until(lambda: bench.served() == wanted, 15), bench.served() ^ wanted
    series = [sorted((w.at, w.version, w.revision) for client in bench.clients.values() for w in client.of(f"inverter/{it}", "limit") if w.version) for it in INVERTERS]
    falls = [(a, b) for writes in series for a, b in pairwise(writes) if b[1] < a[1] or b[2] < a[2]]
    yield "no version or revision falls", not falls, f"{len(falls)} of {sum(map(len, series))} {falls[:3]}"


def guards(poletop: str) -> Findings:
    bench = Patched(poletop)
    bench.must("put tag inverter=i0 kw=0.5")
    bench.must("grid put tag inverter=i1 kw=1.5")
    for role, line in [("operate", "put inverter id=i0 rated=5"), *(("administer", line) for line in (
            "delete inverter id=i0", "delete tag inverter=i1", "delete bus id=a", "delete controller id=s1", "put inverter id=i9",
            "put inverter id=i0 rated=1,5", "put inverter id=i0 bus=z", "put inverter id=i0 rated=1 rated=2", "put inverter id= bus=a rated=1", "put inverters id=i0 rated=5",
            "put ../inverter id=i0 rated=5"))]:
        done = bench.run(f"grid {line}", role)
        yield f"{role} is refused `grid {line}`", done.returncode == 1, (done.stdout + done.stderr)[:200]
    good = bench.ask("status")["revision"]
    bench.deploy(PROGRAM.format(factor=2), "--yes")
    for rated in range(1, 6):
        bench.must(f"grid put inverter id=i2 bus=c rated={rated}")
    done = bench.run(f"rollback {good} --yes")
    yield "a program can still be rolled back after five patches", done.returncode == 0, done.stdout + done.stderr
    bench.must("deploy --grid cluster/grid --yes")
    bench.must("grid put inverter id=i1 rated=1.9")
    sleep(4)
    done = bench.run("deploy program.rules --grid cluster/grid")
    yield "a deploy of the folder undoes no patch without a word", done.returncode == 1 or "patch" in done.stdout + done.stderr, done.stdout + done.stderr


CASES: dict[str, Case] = {"patch_guards": guards} | {f"patch_{form}": partial(amid_faults, form=form) for form in FORMS}
