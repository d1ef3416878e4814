"""What is asked of the keepers. Each step gives up at its limit, and says in a few words how it went."""

import json
import random
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

from cluster import Cluster
from processes import KEEPERS, Depots, wait_until
from writers import Writers

PROGRAM = Path(__file__).parent / "program.rules"
SWITCHING = Path(__file__).resolve().parents[2] / "examples/programs/switching.rules"
CLIENTS = 8
STREAM_S = 10
SLOTS_IN_A_DAY = 288
INVERTERS_IN_LAKESHORE = 38_000
NEARLY_ALL = 0.99
# How long a command is left to say that it has given up.
GRACE_S = 2


@dataclass
class Answer:
    """Of one command."""

    seconds: float
    # None if it had to be ended.
    code: int | None
    printed: str
    complaint: str

    def reason(self) -> str:
        """Its first few words, without folders."""
        return " ".join(word.rpartition("/")[2] for word in self.complaint.split()).removeprefix("error: ")[:70]

    def failure(self) -> str:
        if self.code == 1:
            return f"refused after {self.seconds:.1f} s: {self.reason()}"
        return f"not in {self.seconds:.0f} s"


class Steps:
    def __init__(self, cluster: Cluster, limit_s: float) -> None:
        self.cluster, self.site, self.limit_s = cluster, cluster.site, limit_s
        self.buses = self.site.rows("bus")
        self._bus_of = {row["id"]: row["bus"] for row in self.site.rows("inverter")}
        self.inverters = list(self._bus_of)
        self.feeders = [row["id"] for row in self.site.rows("feeder")]
        self.is_deployed = False
        self.writers = Writers()
        self._editions = 0

    def _run(self, *words: str | Path, limit_s: float) -> Answer:
        command, began = self.cluster.command(*words, "--json", "--timeout", f"{limit_s:.0f}s"), time.monotonic()
        try:
            done = subprocess.run(command, capture_output=True, text=True, timeout=limit_s + GRACE_S, check=False)
        except subprocess.TimeoutExpired:
            return Answer(limit_s, None, "", "")
        complaint = json.loads(done.stdout).get("reason", "") if done.stdout else done.stderr
        return Answer(time.monotonic() - began, done.returncode, done.stdout, complaint)

    def _save(self, *words: str | Path, is_grid_wide: bool, limit_s: float | None = None) -> str:
        """Until it is saved, and until the depots have it: for some gateway, or for nearly all."""
        began, limit_s = time.monotonic(), limit_s or self.limit_s
        answer = self._run(*words, limit_s=limit_s)
        if answer.code != 0:
            return answer.failure()
        self.is_deployed = True
        revision, wanted = json.loads(answer.printed)["revision"], NEARLY_ALL * len(self.buses) if is_grid_wide else 1
        if wait_until(lambda: self.cluster.depots.stocked_since(revision) >= wanted, began + limit_s):
            return f"saved {answer.seconds:.2f} s, at depots {time.monotonic() - began:.2f} s"
        return f"saved {answer.seconds:.2f} s, not at depots in {limit_s:.0f} s"

    def _sheet(self, name: str, header: str, rows: Iterable[str]) -> Path:
        with open(self.site.folder / name, "w") as file:
            file.write(header + "\n")
            file.writelines(row + "\n" for row in rows)
        return self.site.folder / name

    def _new_edition(self) -> Path:
        """A program that changes the plan of every feeder."""
        self._editions += 1
        path = self.site.folder / f"edition-{self._editions}.rules"
        path.write_text(PROGRAM.read_text().replace("Top + 0.003", f"Top + 0.003{self._editions}"))
        return path

    def _deploy_grid(self, program: Path) -> str:
        words = ["deploy", str(program), "--grid", str(self.site.grid), "--yes"]
        return self._save(*words, is_grid_wide=True, limit_s=2.5 * self.limit_s)

    def first_deploy(self) -> str:
        return self._deploy_grid(PROGRAM)

    def program(self) -> str:
        return self._save("deploy", self._new_edition(), "--yes", is_grid_wide=True)

    def fact(self) -> str:
        return self._save("put", "ceiling", f"feeder={self.feeders[6]}", "pu=1.04", is_grid_wide=False)

    def inverter(self) -> str:
        bus = self.buses[len(self.buses) // 2]["id"]
        return self._save("grid", "put", "inverter", "id=added", f"bus={bus}", "rated_kw=5", is_grid_wide=False)

    def bus(self) -> str:
        """A bus moves to the next pole, with its gateway."""
        later = self.buses[len(self.buses) // 2 :]
        bus, pole = next((a["id"], b["controller"]) for a, b in pairwise(later) if a["controller"] != b["controller"])
        return self._save("grid", "put", "bus", f"id={bus}", f"controller={pole}", is_grid_wide=False)

    def _stream_facts(self, client: int, goes_on: Callable[[], bool]) -> dict[int, str]:
        """One client's, one after another. Gives those that were saved, by revision."""
        sent, saved = 0, {}
        while goes_on():
            feeder, pu = self.feeders[(client + CLIENTS * sent) % len(self.feeders)], 1.04 + time.time() % 100 / 10_000
            words = ["put", "ceiling", f"feeder={feeder}", f"pu={pu:.5f}1"]
            if (answer := self._run(*words, limit_s=self.limit_s)).code == 0:
                saved[json.loads(answer.printed)["revision"]] = " ".join(words)
            sent += 1
        return saved

    def facts(self) -> str:
        began = time.monotonic()

        def stream(client: int) -> int:
            return len(self._stream_facts(client, lambda: time.monotonic() < began + STREAM_S))

        with ThreadPoolExecutor(CLIENTS) as pool:
            saved = sum(pool.map(stream, range(CLIENTS)))
        return f"{saved / (time.monotonic() - began):.1f} a second"

    def _until_depots(self, total: str, wanted: float, began: float) -> str:
        if wait_until(lambda: self.cluster.depots.totals.get(total, 0) >= wanted, began + self.limit_s):
            return f"at depots {time.monotonic() - began:.2f} s"
        return f"not at depots in {self.limit_s:.0f} s"

    def stop(self) -> str:
        """It is sent a second after a new envelope for every inverter, and a new program."""
        others = [self._envelopes(self.inverters, slots=1), ["deploy", str(self._new_edition()), "--yes"]]
        with ThreadPoolExecutor(len(others) + 1) as pool:
            for words in others:
                pool.submit(self._run, *words, limit_s=self.limit_s)
            time.sleep(1)
            began = time.monotonic()
            # It goes on to wait for gateways, of which there are none.
            answer = pool.submit(self._run, "stop", limit_s=self.limit_s)
            result = self._until_depots("stopped", NEARLY_ALL * len(self.buses), began)
        return result if answer.result().code == 0 else f"{result}, and not known to be saved"

    def _envelopes(self, inverters: list[str], slots: int) -> list[str]:
        """The command that saves so many of five minutes for each, from now on. Their values are random."""
        starts = [time.strftime("%F %H:%M", time.gmtime(time.time() + 300 * slot)) for slot in range(slots + 1)]
        spans = [f"{start},{end}" for start, end in pairwise(starts)]
        rows = (f"{it},{span},{random.getrandbits(10) / 100}" for span in spans for it in inverters)
        file = self._sheet("envelopes.csv", "inverter,from,until,kw", rows)
        return ["schedule", "envelope", "--from", str(file), "--zone", "UTC", "--no-wait"]

    def _schedule(self, inverters: list[str], slots: int) -> str:
        words, before = self._envelopes(inverters, slots), self.cluster.depots.totals.get("scheduled", 0)
        gateways, began = NEARLY_ALL * len({self._bus_of[it] for it in inverters}), time.monotonic()
        answer = self._run(*words, limit_s=self.limit_s)
        if answer.code != 0:
            return answer.failure()
        wanted = before + (NEARLY_ALL * len(self.buses) if inverters == self.inverters else gateways)
        return f"saved {answer.seconds:.2f} s, {self._until_depots('scheduled', wanted, began)}"

    def envelopes(self) -> str:
        return self._schedule(self.inverters, slots=1)

    def envelope(self) -> str:
        return self._schedule(self.inverters[-1:], slots=1)

    def day(self) -> str:
        return self._schedule(self.inverters[:INVERTERS_IN_LAKESHORE], SLOTS_IN_A_DAY)

    def _permits(self, mishap: Callable[[Depots], None]) -> str:
        """Timed from the end of the mishap."""
        self.cluster.depots.pause()
        relays = self.cluster.start_depots("blackout")
        mishap(relays)
        began = time.monotonic()
        is_done = wait_until(lambda: relays.totals.get("permitted", 0) == len(self.buses), began + self.limit_s)
        seconds, share = time.monotonic() - began, relays.totals.get("permitted", 0) / len(self.buses)
        relays.finish()
        self.writers.follow(self.site.grid.parent / "permits.txt")
        self.cluster.depots.resume()
        return f"{seconds:.2f} s" if is_done else f"{share:.0%} in {seconds:.0f} s"

    def _await_leader(self) -> None:
        wait_until(self.cluster.has_leader, time.monotonic() + self.limit_s)

    def permits(self) -> str:
        return self._permits(lambda _: None)

    def blackout(self) -> str:
        """The keepers start too, while every gateway is asking."""
        self.cluster.kill(KEEPERS)
        leaderless_s = 0.0

        def start_keepers(_: Depots) -> None:
            nonlocal leaderless_s
            began = time.monotonic()
            self.cluster.start(KEEPERS)
            self._await_leader()
            leaderless_s = time.monotonic() - began

        return f"{self._permits(start_keepers)}, after {leaderless_s:.1f} s with no leader"

    def status(self) -> str:
        answer = self._run("status", limit_s=self.limit_s)
        if answer.code != 0:
            return answer.failure()
        sites = json.loads(answer.printed)["sites"]
        return f"{answer.seconds:.2f} s" + (", without sites" if sites.startswith("not known") else "")

    def console(self) -> str:
        """What the page of the grid asks for again and again."""
        began = time.monotonic()
        answer = self.cluster.get(self.cluster.leader(), "/v1/devices?summed=true", self.limit_s)
        seconds = time.monotonic() - began
        if answer is None:
            return f"no answer after {seconds:.0f} s"
        feeders = json.loads(answer)["feeders"]
        summed = sum(it["inverters"] - len(it.get("itemized", {}).get("inverter", [])) for it in feeders)
        return f"{seconds:.2f} s, {summed / len(self.inverters):.1%} summed"

    def point(self) -> str:
        """One of SCADA's, just after a fact."""
        self._run("put", "ceiling", f"feeder={self.feeders[7]}", f"pu=1.04{time.time_ns() % 999}", limit_s=self.limit_s)
        began = time.monotonic()
        answer = self.cluster.get(self.cluster.leader(), f"/v1/rows/peak?key={self.feeders[7]}", self.limit_s)
        is_known = answer is not None and len(json.loads(answer)["table"]["rows"]) == 1
        return f"{time.monotonic() - began:.2f} s" + ("" if is_known else ", with no value")

    def historian(self) -> str:
        """From a new historian's first question until it has stored a minute."""
        totals, deadline = self.cluster.depots.totals, time.monotonic() + self.limit_s
        with tempfile.TemporaryDirectory(dir=self.site.folder) as data:
            process = subprocess.Popen(self.cluster.command("historian", data), stdout=subprocess.DEVNULL)
            wait_until(lambda: "recalled" in totals, deadline)
            began = time.monotonic()
            is_done = wait_until((Path(data) / "cursors.json").exists, deadline)
            seconds = time.monotonic() - began
            process.kill()
            process.wait()
        asked = totals.get("recalled", 0) / len(self.buses)
        return f"{seconds:.2f} s" if is_done and asked >= 1 else f"{asked:.0%} asked in {self.limit_s:.0f} s"

    def switching(self) -> str:
        """On a cluster of its own, since it needs another program. Each feeder is tied to the next."""
        feeder_of, lines = {bus["id"]: bus["feeder"] for bus in self.buses}, defaultdict(list)
        for line in self.site.rows("line"):
            lines[feeder_of[line["to_bus"]]].append((line["from_bus"], line["to_bus"]))
        switches = []
        for feeder, neighbour in zip(self.feeders, self.feeders[1:], strict=False):
            near, far = lines[feeder][len(lines[feeder]) // 2]
            switches += [f"{feeder}s,{near},{far},1", f"{feeder}t,{far},{lines[neighbour][0][1]},0"]
        self._sheet("cluster/grid/switch.csv", "id,near,far,normal", switches)
        deployed = self._deploy_grid(SWITCHING)
        if not self.is_deployed or not self.cluster.settle(self.limit_s):
            return f"its deploy: {deployed}"
        transfer = self._sheet("transfer.csv", "switch,closed", [f"{self.feeders[6]}s,0", f"{self.feeders[6]}t,1"])
        return self._save("put", "position", "--from", transfer, is_grid_wide=False)
