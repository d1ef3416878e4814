#!/usr/bin/env python3
"""A pretend battery on a gateway's socket. Usage: battery.py SOCKET DEVICE, as in battery.py equipment.sock battery/b1

It offers `input storage(battery; kw, kwh)` and `output charge(battery; kw)`. Replace `Battery` with your equipment.
"""

import json
import select
import socket
import sys
import time


def now():
    """The gateway's clock. It runs on through a suspend, and is never stepped."""
    return time.clock_gettime(getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC))


class Battery:
    def __init__(self):
        self.kw, self.kwh, self.measured = 0.0, 5.0, now()

    def measure(self):
        self.kwh += self.kw * (now() - self.measured) / 3600
        self.measured = now()
        return {"kw": self.kw, "kwh": self.kwh}


def serve(link, device, battery, write):
    """Runs until the gateway goes. `write` is the last write, which outlives a connection."""

    def send(**message):
        link.sendall(json.dumps(message).encode() + b"\n")

    send(type="offer", devices=[device], outputs=["charge"], ended=True)
    unread, next_sample = b"", now()
    while True:
        if select.select([link], [], [], max(0, next_sample - now()))[0]:
            if not (data := link.recv(65536)):
                return
            *lines, unread = (unread + data).split(b"\n")
            for message in map(json.loads, lines):
                if message.get("version") == 0 and message["revision"] < write.get("revision", 0):
                    continue  # The fail-safe of a gateway whose disk is old.
                if message["type"] in ("write", "renew"):
                    write.update(message)
                elif message["type"] == "ended":
                    write.update(source="lapse", value=write.setdefault("failsafe", message["failsafe"]))
                elif message["type"] != "hello":
                    print(message, file=sys.stderr)
        obey(battery, write)
        if (taken := now()) >= next_sample:  # The time is read before the measurement, so that it errs old.
            next_sample = taken + 0.2
            reading = {"device": device, "input": "storage", "values": battery.measure()}
            send(type="readings", taken=taken, readings=[reading])
            send(type="status", device=device, output="charge", status="written", value=battery.kw)


def obey(battery, write):
    """The gateway writes the fail-safe when a lease ends. Checking here too covers the gateway's own death."""
    if write:
        has_expired = write["source"] == "rule" and write["expires"] is not None and write["expires"] <= now()
        battery.kw = write["failsafe"] if has_expired else write["value"]


def main(path, device):
    battery, write = Battery(), {}
    while True:
        try:
            with socket.socket(socket.AF_UNIX) as link:
                link.connect(path)
                serve(link, device, battery, write)
        except OSError:
            pass
        obey(battery, write)
        time.sleep(0.2)


if __name__ == "__main__":
    main(*sys.argv[1:])
