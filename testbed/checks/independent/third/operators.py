"""Acts as operators on a live cluster, and judges their answers and the devices' record.

`python3 operators.py BINARY SEED`. It covers roles, revocation, request ids, timed facts and the disks behind a save.
"""
import csv
import json
import shutil
import socket
import ssl
import subprocess
import sys
import time
import tomllib
from pathlib import Path

import play
from cases import Case, toml
from judge import Verdict

SAVED, REFUSED = 0, 1
SECONDS = 78
FAULTS = [  # Meant to fall within the timed fact's life, and after the revocations.
    {"at": 22, "do": "kill", "controllers": "leader", "for": 2, "disk": "empty"},
    {"at": 28, "do": "clock", "controllers": "all", "offset": 86400},
    {"at": 32, "do": "kill", "controllers": "keepers", "for": 2},
    {"at": 60, "do": "kill", "controllers": "all", "for": 1},
]


class Cluster:
    def __init__(self, binary, seed):
        self.binary, self.folder = binary, play.WORK / f"operators-{seed}"
        shutil.rmtree(self.folder, ignore_errors=True)
        self.case, self.work = Case(binary, self.folder, "town", seed), self.folder / "work"
        self.case.outputs = ["limit", "alarm"]
        self.case.edition(), self.case.edition()
        (self.folder / "scenario.toml").write_text(
            f'grid = "grid"\nprogram = "1.rules"\nseconds = {SECONDS}\nsun = 0.35\nlinks = {toml(self.case.links)}\n'
            f'event = [{", ".join(map(toml, FAULTS))}]\n')
        self.run = subprocess.Popen([binary, "run", "scenario.toml", "--work=work", "--record=record"], cwd=self.folder,
                                    stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        while self.run.poll() is None and not (self.ask("view", "status")[1].get("program")):
            time.sleep(0.2)
        self.start = time.monotonic()
        self.add_operator("ann", "operate")

    def add_operator(self, name, role):
        """`init` would rewrite the running cluster's addresses, so it gets a folder of its own."""
        (self.folder / "extra").mkdir()
        for file in "authority.key", "authority.pem":
            shutil.copy(self.work / file, self.folder / "extra")
        subprocess.run([self.binary, "init", "grid", "--out=extra", f"--operator={name}={role}"],
                       cwd=self.folder, capture_output=True, check=True)
        credentials = (self.folder / f"extra/operators/{name}.toml").read_text().partition("[[keeper]]")[0]
        keepers = (self.work / "operators/view.toml").read_text().partition("[[keeper]]")[1:]
        (self.work / f"operators/{name}.toml").write_text(credentials + "".join(keepers))

    def now(self):
        return time.monotonic() - self.start

    def wait_until(self, second):
        time.sleep(max(0, second - self.now()))

    def ask(self, who, words):
        command = [self.binary, *words.split(), "--json", "--timeout=12s", f"--profile={self.work}/operators/{who}.toml"]
        done = subprocess.run(command, cwd=self.folder, capture_output=True, text=True)
        return done.returncode, json.loads(done.stdout) if done.stdout.startswith("{") else {"said": done.stderr}

    def disks_with(self, text):
        return sum(text.encode() in store.read_bytes() for store in self.work.glob("disks/*/keeper.redb"))

    def answers_a_stranger(self):
        host, port = tomllib.load(open(self.work / "operators/view.toml", "rb"))["keeper"][0]["address"].split(":")
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        for wrap in context.wrap_socket, lambda plain: plain:
            connection = socket.create_connection((host, int(port)), 3)
            try:
                with wrap(connection) as link:
                    link.sendall(b"GET /v1/status HTTP/1.1\r\nHost: keeper\r\n\r\n")
                    if b" 200 " in link.recv(100):
                        return True
            except OSError:
                pass
        return False


def operate(c, verdict):
    def expect(name, code, who, words):
        got, answer = c.ask(who, words)
        verdict.check(name, got == code, who, words, got, answer)
        return answer

    verdict.check("strangers", not c.answers_a_stranger())
    for words in "put tag n=1", "delete tag", "deploy --shadow 2.rules", "drop":
        expect("roles", REFUSED, "view", words)
    expect("roles", SAVED, "operate", "deploy --shadow 2.rules")
    for who in "view", "operate":
        for words in "deploy 2.rules", "promote", "rollback", "revoke p1", "revoke --operator ann", "keeper replace s1a s1c":
            expect("roles", REFUSED, who, words)
    expect("roles", REFUSED, "administer", "revoke --operator administer")
    for n in range(5):
        marker = f"1.0{c.case.rng.randrange(50000, 59999)}"
        verdict.check("two_disks", c.disks_with(marker) == 0, "found before it was sent", marker)
        first = expect("saved", SAVED, "ann", f"put bound feeder=f3 pu={marker} --id once-{n}")
        verdict.check("two_disks", c.disks_with(marker) >= 2, marker)
        again = c.ask("ann", f"put bound feeder=f3 pu={marker} --id once-{n}")[1]
        verdict.check("refused_or_once", again.get("revision") == first.get("revision"), first, again)
    expect("saved", SAVED, "administer", "revoke --operator ann")
    revocation = expect("saved", SAVED, "administer", "revoke p2")
    expect("revoked_operator", REFUSED, "ann", "put tag n=66")

    # A bound of 0.9 holds a feeder down, so the devices show when a timed row is in force.
    expect("saved", SAVED, "operate", "put bound feeder=f2 pu=1.09")
    c.wait_until(14)
    timed = {}
    for feeder, life in ("f4", 4), ("f2", 36):
        sent = c.now()
        expect("saved", SAVED, "operate", f"put bound feeder={feeder} pu=0.9 --for {life}s")
        timed[feeder] = life, c.now() - sent

    c.wait_until(52)
    keepers = [keeper["name"] for keeper in c.ask("view", "status")[1]["keepers"]]
    spare = min(set(c.case.substations) - set(keepers), default=None)
    if spare:
        expect("saved", SAVED, "administer", f"keeper replace {keepers[-1]} {spare}")

    c.wait_until(66)
    seats = {keeper["name"] for keeper in c.ask("view", "status")[1]["keepers"]}
    if spare:
        verdict.check("keeper_replaced", seats == {*keepers[:-1], spare}, seats)
    promotion = expect("saved", SAVED, "administer", "promote")
    time.sleep(2)
    expect("saved", SAVED, "administer", "rollback")
    expect("revoked_operator", REFUSED, "ann", "put tag n=67")
    verdict.check("revoked_operator", c.ask("ann", "facts")[0] != 0)
    facts = {fact["row"].get("feeder"): fact["row"].get("pu") for fact in c.ask("view", "facts")[1].get("facts", [])}
    verdict.check("timed_fact", facts == {"f2": "1.09", "f3": marker}, facts)
    names = [record["operator"] for record in c.ask("view", "history")[1].get("records", [])]
    verdict.check("roles", names.count("ann") == 5 and "view" not in names, names)
    return revocation["revision"], promotion["revision"], timed


def judge_devices(writes, revocation, promotion, timed, verdict):
    second_edition = {int(w["revision"]) for w in writes if w["output"] == "alarm" and float(w["value"]) >= 20}
    verdict.check("shadow_promote_rollback", second_edition == {promotion}, second_edition, promotion)
    told = min(float(w["at_s"]) for w in writes if int(w["revision"]) >= revocation)
    late = [w for w in writes if w["controller"] == "p2" and w["source"] != "lapse" and float(w["at_s"]) > told + 3]
    verdict.check("revoked_controller", not late, late[:2])
    last = {(w["output"], w["device"]): w for w in writes if float(w["at_s"]) < SECONDS}
    for w in last.values():
        verdict.check("driven_after_revocation", w["source"] == "rule" and int(w["revision"]) > promotion, w)
    for feeder, (life, delay) in timed.items():
        alarms = [(float(w["at_s"]), float(w["value"]) % 10 > 0, w["device"]) for w in writes
                  if w["output"] == "alarm" and w["source"] == "rule" and w["device"].startswith(feeder + "i")]
        raised = [at for at, high, _ in alarms if high]
        lowered = [at for at, high, _ in alarms if not high and raised and at > raised[0] + 1]
        lasted = lowered[0] - raised[0] if lowered else 0
        verdict.check("timed_fact", life - delay - 1 <= lasted <= life + 3, feeder, life, lasted)
        # That is the first device. By the limit every one must be down, and must stay down.
        limit = min(raised, default=0) + life + 3
        at_the_limit = {device: high for at, high, device in sorted(alarms) if at <= limit}
        lingering = [device for device, high in at_the_limit.items() if high]
        lingering += [device for at, high, device in alarms if high and at > limit]
        verdict.check("timed_fact_ends_everywhere", not lingering, feeder, life, lingering[:3])


def doctored(writes, revocation, promotion, timed):
    """The checks of the devices' record fail on writes by the revoked, a shadow's value, lifetimes tripled, and one
    device that is still under a timed fact."""
    verdict, lingers = Verdict(), Verdict()
    forged = dict(writes[-1], at_s="70", controller="p2", output="alarm", value="20", source="failsafe", revision="1")
    judge_devices(writes + [forged], revocation, promotion, {f: (life * 3, 0) for f, (life, _) in timed.items()}, verdict)
    device = next(w["device"] for w in writes if w["device"].startswith("f4i"))
    kept = [w for w in writes if (w["output"], w["device"]) != ("alarm", device) or float(w["value"]) % 10 > 0]
    judge_devices(kept, revocation, promotion, timed, lingers)
    return len(verdict.broken) == 4 and "timed_fact_ends_everywhere" in lingers.broken


if __name__ == "__main__":
    cluster, verdict = Cluster(str(Path(sys.argv[1]).resolve()), int(sys.argv[2])), Verdict()
    try:
        outcome = operate(cluster, verdict)
    finally:
        cluster.run.wait()  # It exits with 1, since it was not told of these changes.
    writes = list(csv.DictReader(open(cluster.folder / "record/writes.csv")))
    judge_devices(writes, *outcome, verdict)
    verdict.check("doctored", doctored(writes, *outcome))
    play.keep_result({"case": f"operators:{sys.argv[2]}"} | verdict.summary())
    if not verdict.broken:
        shutil.rmtree(cluster.folder)
