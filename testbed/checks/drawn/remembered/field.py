"""The grid, and its equipment. Every device is wired to every gateway."""

import json
import socket
import threading
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path
from typing import Any

from rig.cluster import Cluster
from rig.equipment import Readings, SocketClient, send
from rig.files import write
from rig.modbus import Device, mapped
from rig.waiting import now

from .model import GATEWAY, HOSTS, Commands, Latch, Memory, Timer, Told
from .program import Program

KEEPERS = ("s0", "s1", "s2")
AREAS = {"b": ("s3", "p0"), "c": ("s4", "p1")}
# Each gateway's bus and area. Those on roofs are installed when a device first moves there.
PLACES = {"bus/a": ("a", "b"), "bus/b": ("b", "b"), "bus/c": ("c", "c"), "roof/a": ("a", "b"), "roof/c": ("c", "c")}
FIRST = ("bus/a", "bus/b", "bus/c")
INVERTERS = [f"inverter/i{n}" for n in range(15)]
SWITCHES = [f"switch/w{n}" for n in range(3)]
REGISTERS = ("ordered", "dialled")
MAP = "\n".join(f"output.{name} = {{ address = {n}, read_back = false }}" for n, name in enumerate(REGISTERS))


class Field(Cluster):
    may_be_unconfirmed = ()

    def __init__(self, poletop: str, program: Program) -> None:
        super().__init__(poletop, KEEPERS, [it for area in AREAS.values() for it in area])
        self.areas = {it: name for name, area in AREAS.items() for it in area}
        self.program, self.began, self.lock = program, now(), threading.RLock()
        self.latches = {it: Latch({GATEWAY, HOSTS}) for it in INVERTERS}
        self.trips = {it: Timer() for it in INVERTERS}
        self.delays = {it: Timer(is_delay=True, flips=[0]) for it in INVERTERS}
        self.switches = {it: Switch(self, it) for it in SWITCHES}
        self.commands = {(it, name): Commands() for it in SWITCHES for name in REGISTERS}
        self.told: dict[tuple[str, str], Told] = {}
        # A gateway must not reach a device that is released from it.
        self.unplugged: set[tuple[str, str]] = set()
        self.full: set[str] = set()
        # Each kind of thing that was wrong, with its first case.
        self.wrong: dict[str, str] = {}
        self.place(dict(zip(INVERTERS + SWITCHES, [*PLACES] * 4, strict=False)))
        self.init(f"--keepers {','.join(KEEPERS)}", bus=["id,controller", "a,p0", "b,p0", "c,p1"])
        for gateway in PLACES:
            self.wire(gateway, *(mapped(it[7:], switch.place, MAP, "switch") for it, switch in self.switches.items()))
            self.disk(gateway).limit("64m")
            Client(self, gateway)
        self.place(dict(zip(INVERTERS + SWITCHES, FIRST * 6, strict=True)))

    def place(self, homes: dict[str, str]) -> None:
        """Writes the grid model that has these devices behind these gateways."""
        self.homes = homes
        for table in "inverter", "switch":
            rows = (f"{it.split('/')[1]},{PLACES[at][0]},{at}" for it, at in homes.items() if it.startswith(table))
            write(f"grid/{table}.csv", "id,bus,gateway", *rows)

    def memories(self, device: str) -> list[Memory]:
        return [self.latches[device], self.trips[device]] if device in INVERTERS else []

    def in_force(self, device: str, output: str) -> float | None:
        """If the rules gave it, by way of the device's present gateway."""
        told = self.told.get((device, output))
        if told and told.is_computed and told.gateway == self.homes[device]:
            return told.value if told.rests_on + self.program.lease_s > now() else None
        return None

    def operations(self, switch: str, output: str) -> list[tuple[float, int]]:
        return self.switches[switch].written(REGISTERS.index(output))

    def say(self, text: str, file: str = "story.log") -> None:
        with Path(file).open("a") as log:
            log.write(f"{now() - self.began:6.2f} {text}\n")

    def blame(self, device: str, output: str, what: str) -> None:
        if (kind := what.partition(":")[0]) not in self.wrong:
            self.wrong[kind] = f"{what} ({output} of {device})"
            self.say(f"WRONG: {self.wrong[kind]}")

    def hear(self, gateway: str, line: dict[str, Any]) -> None:
        device, output = key = line["device"], line["output"]
        last, rests_on = self.told.get(key), (line.get("expires") or 0) - self.program.lease_s
        revision = last.revision if last else 0
        if line["type"] == "write":
            # So docs/driver-socket.md tells a client.
            if line["version"] == 0 and line["revision"] < revision:
                return
            is_computed = line["source"] == "rule"
            told = Told(now(), gateway, line["revision"], line["value"], line["failsafe"], is_computed, False, rests_on)
        elif line["type"] == "ended":
            failsafe = last.failsafe if last else line["failsafe"]
            told = Told(now(), gateway, revision, failsafe, failsafe, False, False, rests_on)
        elif last and last.gateway == gateway and last.value == line["value"]:
            told = replace(last, at=now(), is_renewal=True, rests_on=rests_on)
        else:
            return
        if not told.is_renewal:
            self.say(f"{gateway} {json.dumps(line)}", "writes.log")
        self.told[key] = told
        memory = {"limit": self.latches[device], "derate": self.trips[device], "connect": self.delays[device]}[output]
        assert isinstance(memory, Latch | Timer)
        if what := memory.hear(told):
            self.blame(device, output, f"{what}: {gateway} gave {told.value:g} by {line.get('source', line['type'])}")
        if gateway in self.full and told.at - memory.seen_at < self.program.lease_s + 3:
            memory.copies.discard(GATEWAY)


class Switch(Device):
    def __init__(self, field: Field, name: str) -> None:
        super().__init__()
        self.field, self.name = field, name

    def write(self, address: int, words: Sequence[int]) -> None:
        key = self.name, REGISTERS[address]
        self.field.say(f"{self.name} is operated: {key[1]} {words[0]}")
        if what := self.field.commands[key].judge(self.field.operations(*key)):
            self.field.blame(*key, what)


class Client(SocketClient):
    def __init__(self, field: Field, gateway: str) -> None:
        self.field, self.gateway = field, gateway
        self.link: socket.socket | None = None
        super().__init__(field.socket(gateway), [gateway, *INVERTERS], self.sample)

    def sample(self) -> Readings:
        field, at = self.field, self.taken
        readings: dict[tuple[str, str], dict[str, float]] = {(self.gateway, "voltage"): {"pu": 1.0}}
        with field.lock:
            for it in INVERTERS:
                is_hot, is_steady = (timers[it].sample(self.gateway, at) for timers in (field.trips, field.delays))
                pu = field.latches[it].pu(at)
                readings[it, "sensor"] = {"pu": pu, "celsius": 20 + 80 * is_hot, "hz": 48 + 2 * is_steady}
        # To offer a switch would take it from its register map.
        if self.link and self.link.fileno() >= 0:
            dials = {it: {"position": field.commands[it, "dialled"].wanted or 0} for it in SWITCHES}
            rows = [{"device": it, "input": "dial", "values": values, "taken": at} for it, values in dials.items()]
            send(self.link, type="observed", readings=rows)
        return readings

    def hear(self, text: str, link: socket.socket) -> None:
        self.link, line = link, json.loads(text)
        if line["type"] == "error":
            self.field.say(f"{self.gateway} refused a line: {line}")
        if line["type"] in ("write", "renew", "ended") and (self.gateway, line["device"]) not in self.field.unplugged:
            with self.field.lock:
                self.field.hear(self.gateway, line)
