"""Plays poletop's part towards a server, through nothing but the crate's interface (examples/stand_in.rs)."""

import json
import queue
import subprocess
import threading
import time
from pathlib import Path
from typing import Any

from certificates import Authority

Json = dict[str, Any]

ENTERPRISE = 12345
PIN = 111115
# The meters that the grid model has.
CONNECTION_POINTS = ["41020000002", "41020000026"]


class Utility:
    def __init__(self, stand_in: Path, authority: Authority, terms: Json) -> None:
        own = authority.issue("server")
        self.process = subprocess.Popen(
            [stand_in, own.certificate, own.key], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        assert self.process.stdin and self.process.stdout
        self._input, self._output = self.process.stdin, self.process.stdout
        self.url = f"https://127.0.0.1:{json.loads(self._output.readline())['port']}"
        self.terms = terms
        # The owner of each device that may register, and those that have.
        self.expected: dict[str, str] = {}
        self.devices: dict[str, Json] = {}
        self.reports: list[Json] = []
        self._turn = threading.Lock()
        self._answers: queue.Queue[str | None] = queue.Queue()
        threading.Thread(target=self._listen, daemon=True).start()
        self.order({"configure": {"enterprise": ENTERPRISE}})

    def order(self, *orders: Json) -> None:
        with self._turn:
            print(json.dumps(orders), file=self._input, flush=True)
            if refused := self._answers.get(timeout=30):
                raise RuntimeError(refused)

    def expect(self, client: str, role: str, device: str) -> None:
        self.expected[device] = client
        self.order({"admit": [client, role]})

    def put(self, lfdi: str, **changes: Any) -> None:
        new = {"lfdi": lfdi, "owner": self.expected[lfdi], "registered": int(time.time()), "pin": PIN}
        device = self.devices.get(lfdi, new) | changes | {"terms": self.terms}
        self.order({"put": device})
        self.devices[lfdi] = device

    def stop(self) -> None:
        self.process.kill()
        self.process.wait()

    def _listen(self) -> None:
        for message in map(json.loads, self._output):
            if "refused" in message:
                self._answers.put(message["refused"])
            elif "save" in message:
                threading.Thread(target=self._save, args=(message["save"], message["enrolment"]), daemon=True).start()
            else:
                self.reports.append(message["report"])

    def _save(self, number: int, enrolment: Json) -> None:
        refusal = None
        match enrolment:
            case {"register": asked} if self.expected.get(asked["device"].upper()) == asked["client"].upper():
                self.put(asked["device"].upper(), category=asked["category"])
            case {"connection_point": asked} if asked["id"] in CONNECTION_POINTS:
                self.put(asked["device"].upper(), connection_point=asked["id"])
            case _:
                refusal = "refused"
        self.order({"saved": [number, refusal]})


def write(lfdi: str, output: str, version: int, failsafe: int, lease: tuple[int, int] | None = None) -> Json:
    """An order to write a setpoint. A lease is a value and its end."""
    granted = lease and {"value": lease[0], "expires": lease[1]}
    return {"write": [lfdi, output, {"version": version, "failsafe": failsafe, "lease": granted}]}
