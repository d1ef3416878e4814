#!/usr/bin/env python3
"""operators.py BINARY FOLDER: give the operator's commands to a running cluster while its keepers fail."""
import json
import subprocess
import sys
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import checks
from record import Record
from reference import Revision, number
from scenarios import PROGRAMS, generate

SAVED, REFUSED, UNKNOWN = 0, 1, 3


class Desk:
    def __init__(self, binary, folder):
        self.binary, self.folder, self.log, self.acknowledged, self.facts = binary, folder, [], {}, {}
        self.checks = defaultdict(lambda: {"cases": 0, "broken": 0, "examples": []})

    def case(self, name, ok, *evidence):
        check = self.checks[name]
        check["cases"] += 1
        if not ok:
            check["broken"] += 1
            check["examples"].append(str(evidence)[:400])

    def ask(self, *words, role="administer", timeout="20s"):
        profile, sent = self.folder / "work/operators" / f"{role}.toml", time.time()
        done = subprocess.run([self.binary, *words, "--json", "--profile", profile, "--timeout", timeout],
                              capture_output=True, text=True)
        answer = json.loads(done.stdout) if done.stdout.startswith("{") else {"error": done.stderr}
        self.log.append((sent, time.time(), role, " ".join(map(str, words)), done.returncode, answer.get("revision")))
        return done.returncode, answer

    def ceiling(self, feeder):
        code, answer = self.ask("facts", "ceiling", role="view")
        return [f["row"]["pu"] for f in answer["facts"] if f["row"]["feeder"] == feeder] if code == 0 else None

    def disks_with(self, request):
        count = 0
        for store in (self.folder / "work/disks").glob("*/keeper.redb"):
            try:
                count += "." not in store.parent.name and request.encode() in store.read_bytes()
            except FileNotFoundError:
                pass
        return count

    def keep_saving(self, feeder, until):
        """One client, which alone writes this feeder's ceiling. It is impatient, so that outcomes are unknown."""
        sent, n = [], 0
        while time.time() < until:
            n += 1
            request, pu = f"desk-{feeder}-{n:04}", f"1.04{n:03}1"
            words = ("put", "ceiling", f"feeder={feeder}", f"pu={pu}", "--id", request)
            code, answer = self.ask(*words, role="operate", timeout="1s")
            while code == UNKNOWN and time.time() < until + 15:
                code, answer = self.ask(*words, role="operate", timeout="1s")
            self.acknowledged[request] = answer["revision"] if code == SAVED else None
            if code == SAVED:
                self.facts["ceiling", feeder] = pu
                self.case("on_two_disks", self.disks_with(request) >= 2, request)
                sent.append(words)
                again = sent[len(sent) // 2]
                code, answer = self.ask(*again, role="operate")
                self.case("retry_applies_once", (code, answer.get("revision")) == (SAVED, self.acknowledged[again[-1]]), again, answer)
            if sent:
                shown = self.ceiling(feeder)
                self.case("read_shows_save", shown == [self.facts["ceiling", feeder]], request, code, shown)
            time.sleep(0.2)

    def roles(self):
        probe = PROGRAMS / "probe.rules"
        high = [("deploy", probe), ("promote",), ("rollback", "1"), ("revoke", "p1"), ("keeper", "replace", "s1a", "s3c")]
        low = [("put", "ceiling", "feeder=f20", "pu=1"), ("delete", "ceiling", "feeder=f1"), ("deploy", "--shadow", probe), ("drop",)]
        wrong = [("put", "ceiling", "feeder=nowhere", "pu=1"), ("put", "ceiling", "feeder=f20", "pu=999999999999")]
        for role, commands in (("view", high + low), ("operate", high), ("administer", wrong)):
            for n, words in enumerate(commands):
                self.acknowledged[f"not-{role}-{n}"] = None
                code, answer = self.ask(*words, "--id", f"not-{role}-{n}", role=role)
                if words == wrong[1] and code == SAVED:  # it faults only on live readings, so it may be saved
                    self.acknowledged[f"not-{role}-{n}"], self.facts["ceiling", "f20"] = answer["revision"], "1.05"
                    self.ask("put", "ceiling", "feeder=f20", "pu=1.05")
                else:
                    self.case("refused", code == REFUSED, role, words, answer)

    def lifetime(self):
        """A row for 25 s outlives changes of leader and a day's step of the calendar, and then the lasting row is back."""
        self.ask("put", "ceiling", "feeder=f9", "pu=1.046")
        self.facts["ceiling", "f9"], start = "1.046", time.time()
        self.ask("put", "ceiling", "feeder=f9", "pu=1.047", "--for", "25s")
        while time.time() < start + 42:
            before, shown = time.time(), self.ceiling("f9")
            if time.time() < start + 25 or before > start + 38:
                self.case("lifetime", shown == ["1.046" if before > start + 38 else "1.047"], before - start, shown)
            time.sleep(1)

    def last_rites(self):
        """A shadow, a rollback, a new keeper and a revocation, and then the history must hold all that was saved."""
        seats = [keeper["name"] for keeper in self.ask("status")[1]["keepers"]]
        spare = next(f"s{area}{letter}" for area in "123" for letter in "abc" if f"s{area}{letter}" not in seats)
        for words in (("deploy", "--shadow", PROGRAMS / "probe.rules"), ("keeper", "replace", seats[0], spare),
                      ("rollback", "1"), ("revoke", "p2")):
            code, answer = self.ask(*words)
            self.case("administration", code == SAVED, words, answer)
        kept = defaultdict(list)
        for entry in self.ask("history")[1]["records"]:
            if entry.get("statement"):
                kept[json.loads(entry["statement"])[0]].append(entry["revision"])
        for request, revision in self.acknowledged.items():
            self.case("history", kept[request] == [revision] * bool(revision), request, revision, kept[request])

    def at_the_devices(self):
        record = Record(self.folder)
        *_, readings = next(checks.lulls(record))
        expected = Revision("curtail.rules", record.grid, self.facts).evaluate(**readings)
        for row in record.final:
            key = row["output"], row["device"]
            self.case("saves_in_force", expected.get(key) == (number(row["value"]), row["source"] == "rule"), row)
            self.case("revoked_writes_nothing", record.writes[key][-1].controller != "p2", key)
        self.checks.update(checks.judge(record, [checks.order, checks.duplicate, checks.final])["checks"])


def main(binary, folder):
    generate(binary, folder.name, folder)
    desk, profile = Desk(binary, folder), folder / "profile.toml"
    with open(folder / "output.txt", "w") as output:
        run = subprocess.Popen([binary, "run", folder / "scenario.toml", "--record", folder / "record", "--report",
                                folder / "report.json", "--work", folder / "work", "--profile", profile], stdout=output, stderr=output)
    try:
        while run.poll() is None and "feeders over" not in (folder / "output.txt").read_text():
            time.sleep(0.05)
        until = time.time() + 42
        with ThreadPoolExecutor(8) as pool:
            jobs = [pool.submit(desk.keep_saving, f"f{n}", until) for n in range(1, 5)]
            for job in jobs + [pool.submit(desk.roles), pool.submit(desk.lifetime)]:
                job.result()
        desk.last_rites()
    finally:
        run.wait()
        (folder / "commands.json").write_text(json.dumps(desk.log, indent=0))
    desk.at_the_devices()
    notes = {"commands": len(desk.log), "unknown": sum(entry[4] == UNKNOWN for entry in desk.log)}
    verdict = {"checks": desk.checks, "notes": notes}
    for name, check in desk.checks.items():
        print(name, check["cases"], check["broken"], *check["examples"][:3])
    (folder / "verdict.json").write_text(json.dumps(verdict, indent=1))
    return any(check["broken"] for check in desk.checks.values())


if __name__ == "__main__":
    sys.exit(main(sys.argv[1], Path(sys.argv[2])))
