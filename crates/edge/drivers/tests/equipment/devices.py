"""Modbus equipment for the drivers' tests: pysunspec2's register maps, served by pymodbus.

The argument is JSON: {"rtu": false, "units": [KIND, ...]}, for units 1, 2, ... on one line. This prints where the line is,
and then answers each line of standard input with the state of every unit. A line is a JSON list: empty, or
[UNIT, SETTING, VALUE] to change one of the settings in `Unit.__init__` first.
"""

import asyncio
import json
import logging
import os
import struct
import sys
import time
import tty

from pymodbus.constants import ExcCodes
from pymodbus.server import ModbusSerialServer, ModbusTcpServer
from pymodbus.simulator import DataType, SimData, SimDevice
from sunspec2.device import Model

BASE, HOST = 40000, "127.0.0.1"


def zeros(names):
    return dict.fromkeys(names.split(), 0)


NEWER = {701: {"W": 4000, "W_SF": 0, "LNV": 2415, "V_SF": -1, "Hz": 0}, 702: {"WMaxRtg": 600, "WMax": 500, "W_SF": 1}}
LIMIT_704 = zeros("WMaxLimPctEna WMaxLimPct WMaxLimPctRvrt WMaxLimPctEnaRvrt WMaxLimPctRvrtTms") | {"WMaxLimPct_SF": -1}
VAR_704 = zeros("VarSetEna VarSetMod VarSetEnaRvrt VarSetRvrtTms")
OLDER = {
    103: {"W": 4000, "W_SF": 0, "PhVphA": 2415, "V_SF": -1, "Hz": 0},
    121: {"WMax": 500, "WMax_SF": 1, "VArMaxQ1": 2000, "VArMax_SF": 0},
    122: {"WAval": 4500, "WAval_SF": 0},
}
LIMIT_123 = zeros("WMaxLimPct WMaxLimPct_RvrtTms WMaxLim_Ena WMaxLimPct_SF")
VAR_123 = zeros("VArPct_RvrtTms VArPct_Mod VArPct_Ena VArPct_SF")
# A sparse device leaves out optional points, so that a control cannot be set in one request.
KINDS = {
    "704": NEWER | {704: LIMIT_704 | VAR_704 | zeros("VarSetPct VarSetPctRvrt VarSetPct_SF")},
    "704-vars": NEWER | {704: LIMIT_704 | VAR_704 | zeros("VarSet VarSetRvrt VarSet_SF")},
    "123": OLDER | {123: LIMIT_123 | zeros("WMaxLimPct_WinTms WMaxLimPct_RmpTms")},
    "123-sparse": OLDER | {123: LIMIT_123 | VAR_123 | zeros("VArMaxPct")},
}
# Each timer, with what happens when it ends: a point takes another point's value, or 0.
TIMERS = {
    "WMaxLimPctRvrtTms": {"WMaxLimPct": "WMaxLimPctRvrt", "WMaxLimPctEna": "WMaxLimPctEnaRvrt"},
    "WMaxLimPct_RvrtTms": {"WMaxLim_Ena": None},
    "VArPct_RvrtTms": {"VArPct_Ena": None},
}


class Unit:
    def __init__(self):
        self.settings = {"frozen": False, "ignores_writes": False, "write_gap": 0, "locked": []}
        self.log, self.refused, self.last_write = [], 0, -1e9


class Inverter(Unit):
    def __init__(self, kind):
        super().__init__()
        self.registers, self.points, self.writable, self.ends = [0x5375, 0x6E53], {}, set(), {}
        for number, values in ({1: {"Mn": "Test"}} | KINDS[kind]).items():
            model = Model(number)
            model.points["L"].value = len(model.get_mb()) // 2 - 2
            for name, value in values.items():
                point = model.points[name]
                point.value = value
                start = len(self.registers) + point.offset
                self.points[name] = range(start, start + point.len)
                self.writable |= set(self.points[name]) if point.pdef.get("access") == "RW" else set()
            data = model.get_mb()
            self.registers += struct.unpack(f">{len(data) // 2}H", data)
        self.registers += [0xFFFF, 0]
        del self.points["Mn"]

    def value(self, name):
        return int.from_bytes(b"".join(self.registers[at].to_bytes(2, "big") for at in self.points[name]), "big", signed=True)

    def values(self):
        if limit := self.settings.pop("limit_from_elsewhere", None):
            self.registers[self.points["WMaxLimPct"][-1]] = limit
        for timer, end in list(self.ends.items()):
            if end and end <= time.monotonic():
                del self.ends[timer]
                for name, source in TIMERS[timer].items():
                    self.registers[self.points[name][-1]] = self.value(source) if source else 0
        return {name: self.value(name) for name in self.points}

    async def access(self, _function, _start, address, count, registers, values):
        """pymodbus calls this before each request. By itself it is only a bank of registers."""
        self.values()
        span, now = range(address - BASE, address - BASE + count), time.monotonic()
        if not self.settings["frozen"]:
            self.registers[self.points["Hz"][-1]] = 5000 + int(now * 100) % 997
        if values:
            is_early = now < self.last_write + self.settings["write_gap"]
            is_locked = any(self.points[name][-1] in span for name in self.settings["locked"])
            if is_early or is_locked or not self.writable.issuperset(span):
                self.refused += 1
                return ExcCodes.DEVICE_BUSY if is_early else ExcCodes.ILLEGAL_ADDRESS
            self.last_write = now
            if not self.settings["ignores_writes"]:
                self.registers[span.start : span.stop] = values
            wrote = [name for name, place in self.points.items() if place[-1] in span]
            self.ends |= {name: self.value(name) and now + self.value(name) for name in wrote if name in TIMERS}
            self.log.append({"wrote": wrote, "after": self.values()})
        registers[: len(self.registers)] = self.registers

    def simulated(self, number):
        data = SimData(BASE, values=list(self.registers), datatype=DataType.REGISTERS)
        return SimDevice(number, simdata=[data], action=self.access)


class Bank(Unit):
    """The meter and the capacitor bank of `examples/`, in one unit."""

    async def access(self, function, start, address, _count, registers, values):
        if function == 4 and not self.settings["frozen"]:
            registers[71 - start] = int(time.monotonic() * 100) % 997
        if values:
            self.log.append({"function": function, "address": address, "values": [int(value) for value in values]})

    def values(self):
        return {}

    def simulated(self, number):
        holding, inputs = [0] * 32, [0] * 72
        holding[10:13] = [0b1000, -150_000 & 0xFFFF, -150_000 >> 16 & 0xFFFF]
        for address, value in {0: 241.5, 12: -2500, 24: 500, 70: 50}.items():
            inputs[address : address + 2] = struct.unpack(">2H", struct.pack(">f", value))
        bits = [[SimData(0, values=[on] * 16, datatype=DataType.BITS)] for on in (False, True)]
        words = [[SimData(0, values=values, datatype=DataType.REGISTERS)] for values in (holding, inputs)]
        return SimDevice(number, simdata=(*bits, *words), action=self.access)


async def serve_tcp(devices, counts):
    """Behind a front that takes one connection at a time."""
    server = ModbusTcpServer(devices, address=(HOST, 0))
    await server.serve_forever(background=True)
    lock = asyncio.Lock()

    async def admit(questions, answers):
        counts["connections"] += 1
        if not lock.locked():
            async with lock:
                from_server, to_server = await asyncio.open_connection(*server.transport.sockets[0].getsockname())
                try:
                    while question := await questions.read(1024):
                        to_server.write(question)
                        answers.write(await from_server.read(1024))
                except ConnectionError:
                    pass
                to_server.close()
        answers.close()

    front = await asyncio.start_server(admit, HOST, 0)
    return f"{HOST}:{front.sockets[0].getsockname()[1]}", (server, front)


async def serve_rtu(devices, _counts):
    """Over two pseudo-terminals, joined as by a null-modem cable."""
    (ours, our_port), (theirs, their_port) = os.openpty(), os.openpty()
    for source, sink, port in (ours, theirs, our_port), (theirs, ours, their_port):
        tty.setraw(port)
        asyncio.get_running_loop().add_reader(source, lambda a, b: os.write(b, os.read(a, 1024)), source, sink)
    server = ModbusSerialServer(devices, port=os.ttyname(our_port), baudrate=115200, ignore_missing_devices=True)
    await server.serve_forever(background=True)
    return os.ttyname(their_port), server


async def main(units, rtu):
    logging.getLogger("pymodbus").setLevel(logging.CRITICAL)
    units, counts = [Bank() if kind == "bank" else Inverter(kind) for kind in units], {"connections": 0}
    devices = [unit.simulated(number) for number, unit in enumerate(units, 1)]
    place, _servers = await (serve_rtu if rtu else serve_tcp)(devices, counts)
    print(json.dumps(place), flush=True)
    while line := await asyncio.to_thread(sys.stdin.readline):
        if change := json.loads(line):
            units[change[0] - 1].settings[change[1]] = change[2]
        states = [unit.values() | counts | {"log": unit.log, "refused": unit.refused} for unit in units]
        print(json.dumps(states), flush=True)


asyncio.run(main(**json.loads(sys.argv[1])))
