"""An OpenDSS model as equipment on a gateway's socket (docs/driver-socket.md).

It offers every bus and inverter, obeys the writes to `limit` and `reactive`, and sends true readings after each solution.
The feeder is a device too, whose outputs are the weather. Sensors' noise and faults are the plant's to add.
"""

import json
import select
import socket
import sys
import time

import numpy as np

from . import model
from .physics import Physics

SOLVE_EVERY_S = 0.05


def now():
    return time.clock_gettime(getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC))


class Equipment:
    def __init__(self, briefing):
        buses, inverters, self.weather = briefing["buses"], briefing["inverters"], briefing["weather"]
        self.physics = Physics(briefing["model"], buses, inverters, briefing["source_pu"], briefing["devices"])
        self.physics.settle(**self.weather)
        self.feeder, self.buses = f"feeder/{briefing['feeder']}", [f"bus/{bus}" for bus in buses]
        self.rows = {f"inverter/{inverter['id']}": row for row, inverter in enumerate(inverters)}
        self.setpoints = {"limit": self.physics.limit, "reactive": self.physics.reactive}
        # The first weather is written at second 0. Until then the inverters run free.
        self.has_begun = False
        # Filling in a template takes a tenth of the time of `json.dumps`, which would be as long as a solution.
        readings = [template(device, "voltage", "pu") for device in [*self.buses, *self.rows]]
        readings += [template(device, "power", "kw", "kvar", "available_kw") for device in self.rows]
        self.template = '{"type":"readings","taken":%.4f,"readings":[' + ",".join(readings) + "]}\n"

    def offer(self):
        return json.dumps({"type": "offer", "devices": [self.feeder, *self.buses, *self.rows]}) + "\n"

    def hear(self, message):
        if message["type"] == "error":
            raise model.Refusal(f"the gateway refused a line: {message['message']}")
        if message["type"] != "write":
            return
        device, output, value = message["device"], message["output"], message["value"]
        if device == self.feeder:
            self.weather[output], self.has_begun = value, True
        elif device in self.rows and output in self.setpoints:
            self.setpoints[output][self.rows[device]] = value

    def solve(self, taken, seconds):
        """Moves on by this long, and gives the line of readings."""
        physics = self.physics
        physics.respond(seconds, self.has_begun, **self.weather)
        powers = np.column_stack([physics.output.real, physics.output.imag, physics.available]).ravel()
        return self.template % (taken, *np.concatenate([physics.voltage, physics.inverter_voltage, powers]).tolist())


def template(device, name, *columns):
    values = ",".join(f'"{column}":%.6f' for column in columns)
    return f'{{"device":{json.dumps(device).replace("%", "%%")},"input":"{name}","values":{{{values}}}}}'


def serve(equipment, gateway):
    """Until the gateway hangs up."""
    gateway.sendall(equipment.offer().encode())
    solved, unfinished = now(), b""
    while True:
        if select.select([gateway], [], [], max(0, solved + SOLVE_EVERY_S - now()))[0]:
            if not (received := gateway.recv(1 << 20)):
                return
            *lines, unfinished = (unfinished + received).split(b"\n")
            for line in lines:
                equipment.hear(json.loads(line))
        if (taken := now()) >= solved + SOLVE_EVERY_S:
            gateway.sendall(equipment.solve(taken, taken - solved).encode())
            solved = taken


def main():
    briefing = json.load(sys.stdin)
    try:
        equipment = Equipment(briefing)
        with socket.socket(socket.AF_UNIX) as gateway:
            gateway.connect(briefing["socket"])
            serve(equipment, gateway)
    except (model.Refusal, OSError) as refusal:
        sys.exit(str(refusal))


if __name__ == "__main__":
    main()
