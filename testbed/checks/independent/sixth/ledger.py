"""Promise 3, seen from outside: this file starts the controllers, is the operators, and reads and damages the disks.

Three operators save uniquely named facts without a break. In each round every keeper is stopped just after an
acknowledgement, the disks are searched, one is damaged, and all are restarted. Some rounds first hang three of the five.
"""

import itertools
import json
import re
import shutil
import signal
import subprocess
import threading
import time
from collections import Counter

import grid as grids
from judge import Verdict
from schedules import PROGRAMS

CONTROLLERS = 60
FIRST_PORT = 21400
OPERATORS = 3
DAMAGES = ("empty", "old", "truncated", "noise", "rot")
ROUNDS = {"small": 10, "full": 30}
RECOVERY_LIMIT_S = 60
OUTCOMES = {0: "saved", 1: "refused", 3: "unknown"}


class Cluster:
    def __init__(self, binary, seed, folder):
        self.binary, self.folder, self.processes = binary, folder, {}
        grid = grids.generate(binary, CONTROLLERS, seed, folder / "generated")
        for port, row in enumerate(grid.controller.values(), FIRST_PORT + 1):
            row["address"] = f"127.0.0.1:{port}"
        grid.write(folder / "grid")
        self.names, self.gateway = list(grid.controller), f"127.0.0.1:{FIRST_PORT}"
        (folder / "notes.rules").write_text((PROGRAMS / "share.rules").read_text() + "fact note(name: text; n: number) everywhere.\n")
        (folder / "plant.toml").write_text('grid = "grid"\nprogram = "notes.rules"\nseconds = 1\nsun = 0.9\n')
        subprocess.run([binary, "init", "grid", "--gateway", self.gateway], cwd=folder, check=True, capture_output=True)
        self.keepers = re.findall(r'\[\[keeper]]\nname = "(.*)"', (self.home(self.names[0]) / "node.toml").read_text())
        (folder / "logs").mkdir()

    def home(self, name):
        return self.folder / "cluster/controllers" / name

    def store(self, name):
        return self.home(name) / "data/keeper.redb"

    def start(self, name):
        arguments = ["node", "--exit-with-parent", self.home(name) / "node.toml"]
        if name == "plant":
            arguments = ["plant", "plant.toml", "--listen", self.gateway]
        with open(self.folder / "logs" / name, "a") as log:
            self.processes[name] = subprocess.Popen([self.binary, *arguments], cwd=self.folder, stdin=subprocess.PIPE, stdout=log, stderr=log)

    def send(self, names, number):
        for name in names:
            self.processes[name].send_signal(number)

    def stop(self, names, number=signal.SIGKILL):
        self.send(names, number)
        for name in names:
            self.processes[name].wait(30)
            self.processes.pop(name).stdin.close()

    def ask(self, *arguments, timeout="3s"):
        command = [self.binary, *arguments, "--json", "--timeout", timeout, "--profile", "cluster/operators/administer.toml"]
        done = subprocess.run(command, cwd=self.folder, capture_output=True, text=True, timeout=120)
        return done.returncode, json.loads(done.stdout or "{}")

    def await_keepers(self):
        """The leader, once every keeper is sound again; or None if that does not come."""
        limit = time.monotonic() + RECOVERY_LIMIT_S
        while time.monotonic() < limit:
            _, status = self.ask("status")
            if Counter(keeper["role"] for keeper in status.get("keepers", ())) == {"leader": 1, "follower": len(self.keepers) - 1}:
                return status["leader"]
            time.sleep(0.2)
        return None


class Operators:
    """Each unknown outcome is repeated once under its id, as keepers.md says."""

    def __init__(self, cluster):
        self.cluster, self.attempts, self.numbers = cluster, [], itertools.count()
        self.acknowledged, self.done = threading.Event(), threading.Event()
        self.threads = [threading.Thread(target=self.work, daemon=True) for _ in range(OPERATORS)]
        for thread in self.threads:
            thread.start()

    def work(self):
        while not self.done.wait(0.05):
            name = f"note-{next(self.numbers):06}-sound"
            if self.put(name) == "unknown":
                self.put(name)

    def put(self, name):
        sent = time.monotonic()
        status, answer = self.cluster.ask("put", "note", f"name={name}", "n=1", "--id", name)
        outcome = OUTCOMES.get(status, f"exit {status}")
        self.attempts.append({"name": name, "sent": sent, "answered": time.monotonic(), "outcome": outcome, "revision": answer.get("revision")})
        if outcome == "saved":
            self.acknowledged.set()
        return outcome

    def await_save(self):
        self.acknowledged.clear()
        return self.acknowledged.wait(RECOVERY_LIMIT_S)

    def finish(self):
        self.done.set()
        for thread in self.threads:
            thread.join()


def damage(store, kind, old, random):
    content = store.read_bytes()
    if kind == "empty":
        shutil.rmtree(store.parent)
    elif kind == "old":
        store.write_bytes(old)
    elif kind == "truncated":
        store.write_bytes(content[:random.randrange(len(content))])
    elif kind == "noise":
        noisy = bytearray(content)
        for _ in range(len(content) // 2000):
            noisy[random.randrange(512, len(content))] ^= 1 << random.randrange(8)
        store.write_bytes(noisy)
    elif kind == "rot":  # one bit of every note, and nothing of the file's structure
        store.write_bytes(content.replace(b"-sound", b"-round"))


def play_round(cluster, operators, number, old, random):
    seen = {"damage": DAMAGES[number % len(DAMAGES)], "clean_stop": number % 2 == 1, "hung": None}
    if number % 3 == 2:
        hung = random.sample(cluster.keepers, 3)
        cluster.send(hung, signal.SIGSTOP)
        start = time.monotonic() + 0.1  # a signal takes a moment
        time.sleep(4.5)
        seen["hung"] = [start, time.monotonic()]
        cluster.send(hung, signal.SIGCONT)
    leader = cluster.await_keepers()
    time.sleep(random.uniform(0.3, 1))
    saving = operators.await_save()
    seen["stopped"] = time.monotonic()
    cluster.stop(cluster.keepers, signal.SIGTERM if seen["clean_stop"] else signal.SIGKILL)
    disks = {name: cluster.store(name).read_bytes() for name in cluster.keepers}
    seen["disks"] = Counter(note.decode() for content in disks.values() for note in set(re.findall(rb"note-\d{6}-sound", content)))
    seen["victim"] = leader if leader and random.random() < 0.5 else random.choice(cluster.keepers)
    damage(cluster.store(seen["victim"]), seen["damage"], old[seen["victim"]], random)
    old.update({name: disks[name] for name in cluster.keepers if random.random() < 0.3})
    for name in random.sample(cluster.keepers, len(cluster.keepers)):
        cluster.start(name)
    seen["recovered"] = bool(leader and saving and cluster.await_keepers())
    seen["died"] = [name for name, process in cluster.processes.items() if process.poll() is not None]
    seen["asked"] = time.monotonic()
    seen["facts"] = [fact["row"]["name"] for fact in cluster.ask("facts", "note", timeout="30s")[1].get("facts", ())]
    return seen


def play(binary, size, seed, folder, random):
    cluster = Cluster(binary, seed, folder)
    try:
        for name in ["plant", *cluster.names]:
            cluster.start(name)
        assert cluster.ask("deploy", "notes.rules", "--grid", "cluster/grid", timeout="30s")[0] == 0 and cluster.await_keepers()
        old = {name: cluster.store(name).read_bytes() for name in cluster.keepers}
        operators, rounds = Operators(cluster), []
        try:
            while len(rounds) < ROUNDS[size] and all(seen["recovered"] for seen in rounds):
                rounds.append(play_round(cluster, operators, len(rounds), old, random))
        finally:
            operators.finish()
        records = cluster.ask("history", timeout="30s")[1].get("records", ())
        history = [[entry["revision"], json.loads(entry["statement"])[0]] for entry in records if entry["what"].startswith("put")]
    finally:
        cluster.stop(list(cluster.processes))
    (folder / "ledger.json").write_text(json.dumps({"attempts": operators.attempts, "rounds": rounds, "history": history}))


def verdict_on(record):
    verdict, attempts = Verdict(), record["attempts"]
    saved = [attempt for attempt in attempts if attempt["outcome"] == "saved"]
    possible = {attempt["name"] for attempt in attempts if attempt["outcome"] in ("saved", "unknown")}
    verdict.notes += Counter(f"requests {attempt['outcome']}" for attempt in attempts)
    previous = 0
    for number, seen in enumerate(record["rounds"]):
        where = f"round {number}, with {seen['victim']} {seen['damage']}, clean stop {seen['clean_stop']}:"
        facts = set(seen["facts"])
        verdict.check("recovery", seen["recovered"] and not seen["died"], where, "not every keeper came back; died:", seen["died"])
        verdict.check("nothing_invented", facts <= possible, where, sorted(facts - possible)[:3])
        for attempt in saved:
            if previous < attempt["answered"] <= seen["stopped"]:
                verdict.check("two_disks", seen["disks"].get(attempt["name"], 0) >= 2, where, attempt)
                verdict.check("majority_of_disks", seen["disks"].get(attempt["name"], 0) >= 3, where, attempt)
            if attempt["answered"] < seen["asked"]:
                verdict.check("survives", attempt["name"] in facts, where, attempt)
        previous = seen["stopped"]
        start, end = seen["hung"] or (0, 0)
        for attempt in attempts:
            if start < attempt["sent"] < end:
                verdict.check("no_save_by_minority", attempt["outcome"] != "saved" or attempt["answered"] > end, where, attempt)
    revisions = {name: revision for revision, name in record["history"]}
    verdict.check("saved", len(revisions) == len(record["history"]), "an id was applied twice")
    verdict.check("saved", revisions.keys() <= possible, "refused, or never asked for:", sorted(revisions.keys() - possible)[:3])
    for attempt in saved:
        verdict.check("saved", revisions.get(attempt["name"]) == attempt["revision"], attempt, "is in the history as", revisions.get(attempt["name"]))
    return verdict


def forgeries(record):
    """For each check, a forged record that it must catch."""
    first, *rest = record["rounds"]

    def with_round(**fields):
        return record | {"rounds": [first | fields, *rest]}

    return {
        "recovery": with_round(recovered=False),
        "nothing_invented": with_round(facts=first["facts"] + ["note-000000-round"]),
        "two_disks": with_round(disks=dict.fromkeys(first["disks"], 1)),
        "majority_of_disks": with_round(disks=dict.fromkeys(first["disks"], 2)),
        "survives": with_round(facts=first["facts"][1:]),
        "no_save_by_minority": with_round(hung=[0, first["stopped"]]),
        "saved": record | {"history": record["history"][1:]},
    }


def judge(folder):
    record = json.loads((folder / "ledger.json").read_text())
    verdict = verdict_on(record)
    caught = {name: verdict_on(forged).failed[name] > verdict.failed[name] for name, forged in forgeries(record).items()}
    return {"cases": verdict.cases, "failed": verdict.failed, "examples": verdict.examples, "notes": verdict.notes,
            "forgeries_caught": sum(caught.values()), "forgeries_missed": [name for name in caught if not caught[name]]}
