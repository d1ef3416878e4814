"""Equipment with one output each, which logs what it holds. No trouble moves that value by itself."""

import json
import socket
import threading
from bisect import bisect_right
from collections.abc import Sequence
from math import inf
from time import sleep
from typing import Any

from rig.equipment import Readings, SocketClient
from rig.sunspec import Inverter
from rig.waiting import now

OUTPUTS = {"inverter": "limit", "battery": "discharge", "contactor": "open"}
RATED_KW = 5
SLOW_S = 0.3


class Device:
    """`trouble` is one of `troubles`, or empty."""

    troubles: tuple[str, ...] = ("unplugged", "slow", "deaf")
    can_be_seen = True
    # The socket that it was last written on, if any.
    written_by = ""

    def __init__(self, name: str) -> None:
        self.name, self.output = name, OUTPUTS[name.split("/")[0]]
        self.trouble, self.lock = "", threading.RLock()
        self.log: list[tuple[float, float, str]] = [(0, RATED_KW if self.output == "limit" else 0, "its start")]

    def held(self) -> float:
        return self.log[-1][1]

    def between(self, since: float, end: float = inf) -> list[tuple[float, float, str]]:
        log = list(self.log)
        first = bisect_right(log, since, key=lambda it: it[0]) - 1
        return [(max(at, since), value, why) for at, value, why in log[first:] if at <= end]

    def hold(self, value: float, why: str) -> None:
        if value != self.held():
            self.log.append((now(), value, why))

    def suffer(self, trouble: str) -> None:
        raise NotImplementedError

    def tick(self) -> None:
        """Runs its own timer."""
        raise NotImplementedError


class OnSocket(Device):
    """It obeys docs/driver-socket.md, at each of these sockets.

    While `deaf` it keeps its value. While `lying` it reads back each limit, and its power does not fall.
    """

    def __init__(self, name: str, paths: Sequence[str], has_own_timer: bool, can_be_seen: bool) -> None:
        super().__init__(name)
        self.can_be_seen, self.setting, self.least = can_be_seen, self.held(), -inf
        self.troubles += ("lying",) * (self.output == "limit")
        self.last: dict[str, Any] = {}
        self.cables = [Cable(self, path, has_own_timer) for path in paths]

    def suffer(self, trouble: str) -> None:
        with self.lock:
            self.trouble, self.least = trouble, self.held() if trouble == "lying" else -inf
        for cable in self.cables:
            cable.is_on = trouble != "unplugged"

    def tick(self) -> None:
        with self.lock:
            if self.last and self.trouble != "deaf":
                has_ended = now() > self.last["expires"]
                self.setting = self.last["failsafe" if has_ended else "value"]
                why = f"{self.last['source']} of revision {self.last['revision']}{', at its end' * has_ended}"
                self.hold(max(self.setting, self.least), why)

    def revision(self) -> int:
        return int(self.last.get("revision", 0))

    def take(self, line: dict[str, Any]) -> None:
        sleep(SLOW_S * (self.trouble == "slow" and line["type"] == "write"))
        with self.lock:
            if line["type"] == "write" and (line["version"] or line["revision"] >= self.revision()):
                self.last = line
            elif line["type"] == "renew" and self.last:
                self.last |= {"value": line["value"], "expires": line["expires"]}
            elif line["type"] == "ended":
                self.last = (self.last or line | {"source": "ended", "revision": 0}) | {"expires": 0}
            self.tick()


class Cable(SocketClient):
    def __init__(self, device: OnSocket, path: str, has_own_timer: bool) -> None:
        self.device, self.has_own_timer = device, has_own_timer
        super().__init__(path, [device.name], self._power)

    def hear(self, text: str, link: socket.socket) -> None:
        line = json.loads(text)
        self.device.take(line)
        if line["type"] == "write":
            self.device.written_by = self.path

    def statuses(self) -> list[dict[str, object]]:
        it = self.device
        is_told = it.can_be_seen and it.output != "limit"
        return [{"device": it.name, "output": it.output, "value": it.setting}] * is_told

    def _power(self) -> Readings:
        it = self.device
        if it.output != "limit" or not it.can_be_seen:
            return {}
        with it.lock:
            return {(it.name, "power"): {"kw": max(0, min(RATED_KW, it.held())), "limit_kw": it.setting}}


class OnModbus(Device):
    """A SunSpec inverter, of the model 103 or 701."""

    def __init__(self, name: str, kind: int) -> None:
        super().__init__(name)
        self.inverter = Logged(kind, self)

    def suffer(self, trouble: str) -> None:
        it, self.trouble = self.inverter, trouble
        it.is_on, it.ignores, it.delay = trouble != "unplugged", trouble == "deaf", SLOW_S * (trouble == "slow")

    def tick(self) -> None:
        with self.lock:
            self.hold(self.inverter.limit_kw(), "its reversion timer")


class Logged(Inverter):
    def __init__(self, kind: int, device: OnModbus) -> None:
        self.device = device
        super().__init__(kind)

    def read(self, address: int, count: int) -> list[int]:
        with self.device.lock:
            self.device.tick()
            return super().read(address, count)

    def write(self, address: int, words: Sequence[int]) -> None:
        with self.device.lock:
            self.device.tick()
            super().write(address, words)
            self.device.hold(self.limit_kw(), f"a write of {list(words)} at {address}")
