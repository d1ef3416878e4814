"""The fleet of clients that `testbed/rooftops` plays, as a process."""

import json
import subprocess
from pathlib import Path
from typing import Any


class Rooftops:
    def __init__(self, poletop: Path, **options: object) -> None:
        """Its program must have been built beside `poletop`."""
        flags = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
        command = [str(poletop.resolve().with_name("poletop-rooftops")), *flags]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.lfdis: list[str] = self._answer()

    def send_to(self, *servers: str) -> None:
        print("servers", *servers, file=self.process.stdin, flush=True)

    def join(self, count: int, over_s: int) -> None:
        print("join", count, over_s, file=self.process.stdin, flush=True)

    def report(self) -> Any:
        """Of the time since the last."""
        print("report", file=self.process.stdin, flush=True)
        return self._answer()

    def stop(self) -> None:
        self.process.communicate()

    def _answer(self) -> Any:
        assert self.process.stdout
        return json.loads(self.process.stdout.readline())
