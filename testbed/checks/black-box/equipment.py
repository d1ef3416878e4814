"""One bus's meter and output, attached to its gateway as docs/driver-socket.md says. It notes every word about `echo`."""

import json
import socket
from decimal import Decimal
from typing import Any

from record import SAMPLES_IN_A_STEP, USUAL_LEASE_S, Record, Write
from rig.equipment import Readings, SocketClient
from rig.waiting import now


class Equipment(SocketClient):
    def __init__(self, bus: str, path: str, record: Record) -> None:
        self.device, self.samples, self.writes = f"bus/{bus}", record.samples[bus], record.writes[bus]
        # Each meter counts from another number, so that one's sample cannot pass for another's.
        self.number, self.is_still = 150 * int(bus[1:]), False
        self.errors: list[str] = []
        self.has_own_timer = record.lease_s > USUAL_LEASE_S
        super().__init__(path, [self.device], self._measure)

    def await_sample(self, seconds: float) -> None:
        """It notices at once that its gateway has gone, so as to hear the first words of the next."""
        self.listener.join(seconds)
        if not self.listener.is_alive():
            raise ConnectionError

    def hear(self, text: str, link: socket.socket) -> None:
        try:
            self._note(json.loads(text, parse_float=Decimal))
        except (ValueError, KeyError):
            self.errors.append(f"{self.device} was sent {text}")

    def _measure(self) -> Readings:
        if not self.is_still:
            self.number = (self.number + 1) % 1000
        self.samples.append((self.taken, self.number))
        return {(self.device, "meter"): {"sample": self.number, "high": self.number // SAMPLES_IN_A_STEP % 2}}

    def _note(self, message: dict[str, Any]) -> None:
        kind, last = message["type"], self.writes[-1] if self.writes else None
        if message.get("output") == "highs":
            return
        if kind == "ended":
            if last and last.source == "rule":
                fields = {"value": last.failsafe, "failsafe": last.failsafe, "revision": last.revision}
                self.writes.append(Write(at=now(), leases=last.leases[-1:], source="lapse", version=last.version, **fields))
        elif kind == "write" and message["version"] == 0:
            # From a gateway that has started and has no permit yet. It stands for the lapse that the last start owed.
            # It is taken whatever its revision, as a Modbus device would.
            if last and (last.source, last.value) != ("lapse", message["value"]):
                fields = {"value": message["value"], "failsafe": message["value"], "revision": message["revision"]}
                self.writes.append(Write(at=now(), leases=last.leases[-1:], source="lapse", version=last.version, **fields))
        elif kind == "write":
            lease = (now(), float(message["expires"]))
            # A write that is not new tells a client that has just connected what is in force.
            if not message["new"] and last and (last.version, last.source) == (message["version"], message["source"]):
                last.leases.append(lease)
            else:
                fields = {key: message[key] for key in ("value", "source", "revision", "version", "failsafe")}
                self.writes.append(Write(at=now(), leases=[lease], is_new=message["new"], **fields))
        elif kind == "renew" and last and last.version == message["version"]:
            last.leases.append((now(), float(message["expires"])))
        elif kind != "hello":
            self.errors.append(f"{self.device} was sent {message}")
