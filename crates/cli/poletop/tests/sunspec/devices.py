"""Stock inverters on one small feeder: pysunspec2's register maps, served by pymodbus.

Its arguments are NAME=KIND for each device, after `coupled` if the inverters' output is to move the voltage. It prints
each device's port, and then answers each line on standard input with a line of JSON:

    source PU                   sets the voltage at the feeder's head
    NAME swell PU               adds this much at one device
    NAME well | hang | babble   sets how a device behaves
    NAME freeze                 it goes on answering, with the measurements that it last had
    NAME fragile                it hangs as soon as its reversion timer is switched off
    NAME serial                 serves it over Modbus RTU as well, and gives the serial port
    read                        what pysunspec2's own client finds in each device
    counts                      what each device has counted since it was last asked
    log                         the time, and for each inverter every change of its limit: [time, percent, cause]
"""

import asyncio
import collections
import json
import logging
import os
import random
import struct
import sys
import time
import tty

from pymodbus.constants import ExcCodes
from pymodbus.server import ModbusSerialServer, ModbusTcpServer
from pymodbus.simulator import DataType, SimData, SimDevice
from sunspec2.device import Model
from sunspec2.modbus.client import SunSpecModbusClientDeviceTCP

BASE, HOST, NOMINAL_V, MAX_W = 40000, "127.0.0.1", 100, 5000
READ_REGISTERS = 3
PU_PER_W, RESPONSE_S, STEP_S = 0.3 / 160_000, 0.3, 0.02


def newer(watts_sf, percent_sf, reverts=True, has_vars=False):
    controls = {"WMaxLimPctEna": 0, "WMaxLimPct": 0, "WMaxLimPct_SF": percent_sf}
    if reverts:
        controls |= {"WMaxLimPctRvrt": 0, "WMaxLimPctEnaRvrt": 0, "WMaxLimPctRvrtTms": 0}
    if has_vars:
        controls |= dict.fromkeys("VarSetEna VarSetMod VarSet VarSetRvrt VarSetEnaRvrt VarSetRvrtTms VarSet_SF".split(), 0)
    rating = {"WMaxRtg": round(6000 / 10**watts_sf), "WMax": round(MAX_W / 10**watts_sf), "W_SF": watts_sf}
    return {701: {"W_SF": watts_sf, "V_SF": -2, "A_SF": -1}, 702: rating, 704: controls}


OLDER = {
    103: {"W_SF": 0, "V_SF": -2, "A_SF": -1},
    120: {"WRtg": 60, "WRtg_SF": 2},
    121: {"WMax": MAX_W // 10, "WMax_SF": 1},
    123: {"WMaxLimPct": 0, "WMaxLimPct_RvrtTms": 0, "WMaxLim_Ena": 0, "WMaxLimPct_SF": -2},
}
KINDS = {
    "meter": {701: {"W_SF": 0, "V_SF": -2, "A_SF": -1}},
    "fine": newer(0, -1),
    "coarse": newer(1, 0),
    "older": OLDER,
    "timerless": newer(0, -1, reverts=False),
    "finer": newer(0, -2),
    "reactive": newer(0, -1, has_vars=True),
}
# What each generation calls a point. The second name is missing where it has no such point.
NAMES = {
    "on": ("WMaxLimPctEna", "WMaxLim_Ena"),
    "percent": ("WMaxLimPct",),
    "percent_sf": ("WMaxLimPct_SF",),
    "then_on": ("WMaxLimPctEnaRvrt",),
    "then_percent": ("WMaxLimPctRvrt",),
    "timer": ("WMaxLimPctRvrtTms", "WMaxLimPct_RvrtTms"),
    "vars": ("VarSet",),
    "watts": ("W",),
    "watts_sf": ("W_SF",),
    "amps": ("A",),
    "volts": ("LNV", "PhVphA"),
    "volts_sf": ("V_SF",),
}


def find(models, role):
    """The first point with this role, or None."""
    return next((model.points[name] for model in models for name in NAMES[role] if name in model.points), None)


class Device:
    def __init__(self, name, points):
        self.models, self.addresses, self.registers = [], {}, [0x5375, 0x6E53]
        for number, values in ({1: {"Mn": "Test", "Md": name, "SN": "1"}} | points).items():
            model = Model(number)
            model.points["L"].value = len(model.get_mb()) // 2 - 2
            for point, value in values.items():
                model.points[point].value = value
            # Of each point's last register, which is all of the value that matters here.
            self.addresses |= {point: len(self.registers) + point.offset + point.len - 1 for point in model.points.values()}
            self.models.append(model)
            data = model.get_mb()
            self.registers += [int.from_bytes(data[at : at + 2], "big") for at in range(0, len(data), 2)]
        self.registers += [0xFFFF, 0]
        self.at = {role: self.addresses.get(find(self.models, role)) for role in NAMES}
        self.writable = {
            self.addresses[point] - back
            for point in self.addresses
            if point.pdef.get("access") == "RW" and point.value is not None
            for back in range(point.len)
        }
        self.has_timer = self.at["timer"] in self.writable
        self.watts, self.known, self.started, self.reverts = 0, None, None, None
        self.swell, self.log = 0, [(time.monotonic(), 100, "start")]
        self.mood, self.is_taken, self.counts = "well", False, collections.Counter()

    def __getitem__(self, role):
        return self.registers[self.at[role]]

    def __setitem__(self, role, value):
        self.registers[self.at[role]] = value

    def scale(self, role):
        return 10 ** find(self.models, role + "_sf").value

    def note(self, cause):
        percent = round(self["percent"] * self.scale("percent"), 2) if self["on"] else 100
        if percent != self.log[-1][1]:
            self.log.append((time.monotonic(), percent, cause))

    def step(self, now, pu):
        if self.reverts and now >= self.reverts:
            before = self["on"], self["percent"]
            self["on"], self["percent"] = (self["then_on"], self["then_percent"]) if self.at["then_on"] else (0, 0)
            self.counts["reversions"] += before != (self["on"], self["percent"])
            self.reverts = None
            self.note("timer")
        if self.mood == "freeze":
            return
        if self.at["on"]:
            allowed = MAX_W * (self["percent"] * self.scale("percent") / 100 if self["on"] else 1)
            self.watts += (allowed - self.watts) * STEP_S / RESPONSE_S
        self["watts"] = round(self.watts / self.scale("watts"))
        self["volts"] = round((pu + self.swell) * NOMINAL_V / self.scale("volts"))
        # Live measurements flicker.
        self["amps"] = (self["amps"] + 1) % 97

    async def access(self, _function, _start, address, count, registers, values):
        """pymodbus calls this before each request. By itself it is only a bank of registers."""
        if values:
            span = range(address - BASE, address - BASE + count)
            if not self.writable.issuperset(span):
                self.counts["illegal"] += 1
                return ExcCodes.ILLEGAL_ADDRESS
            self.write(span, values)
        registers[: len(self.registers)] = self.registers

    def write(self, span, values):
        before, now = (self["on"], self["percent"]), time.monotonic()
        self.registers[span.start : span.stop] = values
        self.note("write")
        if self.at["percent"] in span:
            # A fail-safe may cross with a reversion to it that the gateway has not read yet, which none can prevent.
            self.counts["repeats" if before == (1, self["percent"]) == (1, self.known) else "writes"] += 1
            self.known = self["percent"]
        if self.has_timer and self.at["timer"] in span:
            self.counts["timers"] += 1
            gap_ms = round(1000 * (now - (self.started or now)))
            self.counts["longest_gap_ms"] = max(self.counts["longest_gap_ms"], gap_ms)
            self.started, self.reverts = now, self["timer"] and now + self["timer"]
            if self.mood == "fragile" and not self["timer"]:
                self.mood = "hang"

    def simulated(self):
        return SimDevice(1, simdata=[SimData(BASE, values=list(self.registers), datatype=DataType.REGISTERS)], action=self.access)

    async def listen_on_serial_port(self):
        """Over two pseudo-terminals, joined as by a null-modem cable."""
        (ours, our_port), (theirs, their_port) = os.openpty(), os.openpty()
        for source, sink, port in (ours, theirs, our_port), (theirs, ours, their_port):
            tty.setraw(port)
            asyncio.get_running_loop().add_reader(source, lambda a, b: os.write(b, os.read(a, 1024)), source, sink)
        self.serial_server = ModbusSerialServer(self.simulated(), port=os.ttyname(our_port), baudrate=115200)
        await self.serial_server.serve_forever(background=True)
        return os.ttyname(their_port)

    async def listen(self):
        """Gateways come through a front that takes one connection and can misbehave. `read` goes round it."""
        self.server = ModbusTcpServer(self.simulated(), address=(HOST, 0))
        await self.server.serve_forever(background=True)
        self.port = self.server.transport.sockets[0].getsockname()[1]
        self.front = await asyncio.start_server(self.admit, HOST, 0)
        return self.front.sockets[0].getsockname()[1]

    async def admit(self, questions, answers):
        self.counts["refused" if self.is_taken else "connections"] += 1
        if self.is_taken:
            return answers.close()
        self.is_taken = True
        from_server, to_server = await asyncio.open_connection(HOST, self.port)
        try:
            while question := await questions.read(1024):
                if self.mood in ("well", "freeze", "fragile"):
                    self.note_read(question)
                    to_server.write(question)
                    answers.write(await from_server.read(1024))
                elif self.mood == "babble":
                    answers.write(nonsense(question))
        except ConnectionError:
            pass
        finally:
            self.is_taken = False
            answers.close()
            to_server.close()

    def note_read(self, question):
        function, address, count = struct.unpack_from(">BHH", question, 7)
        if function == READ_REGISTERS and self.at["percent"] in range(address - BASE, address - BASE + count):
            self.known = self["percent"]

    def read(self):
        client = SunSpecModbusClientDeviceTCP(slave_id=1, ipaddr=HOST, ipport=self.port, timeout=30)
        client.scan()
        points = {role: find(client.model_list, role) for role in NAMES}
        client.close()
        return {role: point.cvalue for role, point in points.items() if point}


def nonsense(question):
    """Noise; or the right header on noise, or on the wrong number of registers."""
    words = random.choice([0, 1, 3, 100])
    body = random.choice([random.randbytes(words), question[7:8] + bytes([2 * words]) + random.randbytes(2 * words)])
    framed = question[:4] + (len(body) + 1).to_bytes(2, "big") + question[6:7] + body
    return random.choice([random.randbytes(40), framed, framed])


class Feeder:
    def __init__(self, arguments):
        kinds = (argument.split("=") for argument in arguments if "=" in argument)
        self.devices = {name: Device(name, KINDS[kind]) for name, kind in kinds}
        self.source_pu, self.pu_per_w = (1.015, PU_PER_W) if "coupled" in arguments else (1, 0)

    async def run(self):
        while True:
            pu = self.source_pu + self.pu_per_w * sum(device.watts for device in self.devices.values())
            for device in self.devices.values():
                device.step(time.monotonic(), pu)
            await asyncio.sleep(STEP_S)

    async def answer(self, words):
        devices = self.devices.items()
        match words:
            case ["source", pu]:
                self.source_pu = float(pu)
            case ["read"]:
                return {name: await asyncio.to_thread(device.read) for name, device in devices}
            case ["counts"]:
                counts = {name: +device.counts for name, device in devices}
                for _, device in devices:
                    device.counts.clear()
                return counts
            case ["log"]:
                return {"now": time.monotonic(), "limits": {name: device.log for name, device in devices}}
            case [name, "swell", pu]:
                self.devices[name].swell = float(pu)
                return time.monotonic()
            case [name, "serial"]:
                return await self.devices[name].listen_on_serial_port()
            case [name, mood]:
                self.devices[name].mood = mood


async def main():
    logging.getLogger("pymodbus").setLevel(logging.CRITICAL)
    random.seed(1)
    feeder = Feeder(sys.argv[1:])
    physics = asyncio.create_task(feeder.run())
    print(json.dumps({name: await device.listen() for name, device in feeder.devices.items()}), flush=True)
    while (line := await asyncio.to_thread(sys.stdin.readline)) and not physics.done():
        print(json.dumps(await feeder.answer(line.split())), flush=True)


asyncio.run(main())
