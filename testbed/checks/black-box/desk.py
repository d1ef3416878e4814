"""The operator, who uses only the commands of docs/keepers.md."""

import json
import time
from pathlib import Path

from record import FEEDERS, USUAL_LEASE_S, Save
from rig.files import write
from rig.waiting import now
from stage import CONTROLLER_OF, FEEDER_HEADS, feeder_tables

PROGRAM = (Path(__file__).parent / "witness.rules").read_text()
PATIENCE_S = 90
UNKNOWN = 3


class Desk:
    def __init__(self, cluster):
        self.cluster, self.folder, self.record = cluster, cluster.root, cluster.seen
        self.edition, self.marks, self.requests = 0, dict.fromkeys(FEEDERS, 0), 0
        self.feeders, self.controller_of = FEEDERS, FEEDER_HEADS | CONTROLLER_OF

    def command(self, *words):
        return self.cluster.run([*words, "--json"])

    def ask(self, *words):
        """Repeats a question until it is answered."""
        deadline = now() + PATIENCE_S
        while (answer := self.command(*words)).returncode != 0:
            if now() > deadline:
                raise RuntimeError(f"`poletop {' '.join(words)}` was never answered: {answer.stderr}")
            time.sleep(0.2)
        return json.loads(answer.stdout)

    def save(self, *words):
        """Repeats a change until it is saved: under the same id after an unknown outcome, and a new one if refused."""
        deadline, status = now() + PATIENCE_S, None
        while now() < deadline:
            self.requests += status != UNKNOWN
            request = f"request-{self.requests}"
            answer = self.command(*words, "--id", request)
            if (status := answer.returncode) == 0:
                revision = json.loads(answer.stdout)["revision"]
                return self.record.saves.append(Save(request, revision, self.edition, dict(self.marks), self.feeders))
            time.sleep(0.2)
        raise RuntimeError(f"`poletop {' '.join(words)}` was never saved: {answer.stdout}{answer.stderr}")

    def deploy(self):
        self.edition += 1
        lease = f"lease {self.record.lease_s} s.\n" if self.record.lease_s > USUAL_LEASE_S else ""
        (self.folder / "witness.rules").write_text(PROGRAM.replace("EDITION", str(self.edition)) + lease)
        self.save("deploy", "witness.rules", "--grid", "cluster/grid", "--yes")

    def remodel(self, **moves):
        """Deploys a grid model in which these buses and feeders have other controllers, and every bus another place."""
        self.feeders = {feeder: buses[1:] + buses[:1] for feeder, buses in self.feeders.items()}
        self.controller_of |= moves
        for name, lines in feeder_tables(self.feeders, self.controller_of).items():
            write(self.folder / f"cluster/grid/{name}.csv", *lines)
        self.save("deploy", "witness.rules", "--grid", "cluster/grid", "--yes")

    def mark(self, feeder):
        self.marks[feeder] = max(self.marks.values()) + 1
        self.save("put", "mark", f"feeder={feeder}", f"n={self.marks[feeder]}")

    def leader(self):
        deadline = now() + PATIENCE_S
        while not (leader := self.ask("status").get("leader")):
            if now() > deadline:
                raise RuntimeError("the keepers chose no leader")
            time.sleep(0.2)
        return leader

    def read_back(self):
        """Notes what the keepers now say was saved. A record's statement begins with its request's id."""
        records = self.ask("history")["records"]
        self.record.history = [(json.loads(it["statement"])[0], it["revision"]) for it in records if it.get("statement")]
        self.record.marks = {fact["row"]["feeder"]: int(fact["row"]["n"]) for fact in self.ask("facts")["facts"]}
