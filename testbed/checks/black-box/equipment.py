"""One bus's meter and output, attached to its gateway as docs/driver-socket.md says. It notes every word about `echo`."""

import json
import select
import socket
import threading
import time
from decimal import Decimal

from record import SAMPLES_IN_A_STEP, USUAL_LEASE_S, Write, now

SAMPLE_PERIOD_S = 0.2


class Equipment(threading.Thread):
    def __init__(self, bus, socket_path, record):
        super().__init__(daemon=True)
        self.device, self.socket_path = f"bus/{bus}", str(socket_path)
        self.samples, self.writes = record.samples[bus], record.writes[bus]
        # Each meter counts from another number, so that one's sample cannot pass for another's.
        self.number, self.is_still, self.is_done = 150 * int(bus[1:]), False, False
        self.errors = []
        self.timer = {"own_timer": True} if record.lease_s > USUAL_LEASE_S else {}

    def run(self):
        while not self.is_done:
            try:
                with socket.socket(socket.AF_UNIX) as connection:
                    connection.connect(self.socket_path)
                    self.serve(connection)
            except OSError:
                pass  # The gateway is down. It will be back.
            time.sleep(0.05)

    def serve(self, connection):
        def send(**message):
            connection.sendall(json.dumps(message).encode() + b"\n")

        send(type="offer", devices=[self.device], **self.timer)
        unread, next_sample = b"", now()
        while not self.is_done:
            if select.select([connection], [], [], max(0, next_sample - now()))[0]:
                if not (data := connection.recv(65536)):
                    return
                *lines, unread = (unread + data).split(b"\n")
                for line in lines:
                    self.hear(json.loads(line, parse_float=Decimal))
            if (taken := now()) >= next_sample:
                next_sample = taken + SAMPLE_PERIOD_S
                if not self.is_still:
                    self.number = (self.number + 1) % 1000
                self.samples.append((taken, self.number))
                values = {"sample": self.number, "high": self.number // SAMPLES_IN_A_STEP % 2}
                reading = {"device": self.device, "input": "meter", "values": values}
                send(type="readings", taken=taken, readings=[reading])

    def hear(self, message):
        kind, last = message["type"], self.writes[-1] if self.writes else None
        if message.get("output") == "highs":
            return
        if kind == "write" and message["version"] == 0:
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
