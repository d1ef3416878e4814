"""Two inverters share a serial line. One entry names the port, and the other a link to it, as in /dev/serial/by-id.
`--check` calls that sound. The gateway's own lock then keeps it from one of them, which gets neither a fail-safe nor
the stop: "it is in use by another program". With --without, both entries have the same name for the port.
"""

import os
import pty
import select
import struct
import tty
from collections.abc import Mapping
from pathlib import Path
from time import sleep

from rig.cluster import Cluster
from rig.grids.yard import CAPPED
from rig.modbus import crc
from rig.story import WITHOUT, background, main, needs, until
from rig.sunspec import Inverter


class Unit(Inverter):
    def reply_to(self, frame: bytes) -> bytes:
        reply = frame[:1] + self.answer(frame[1:-2])
        return reply + struct.pack("<H", crc(reply, 0xFFFF, 0xA001))


def serve(line: int, units: Mapping[int, Unit]) -> None:
    while True:
        frame = os.read(line, 300)
        while select.select([line], [], [], 0.002)[0]:
            frame += os.read(line, 300)
        unit = units.get(frame[0])
        if unit and unit.is_on and crc(frame, 0xFFFF, 0xA001) == 0:
            sleep(0.008)
            os.write(line, unit.reply_to(frame))


def story(poletop: str) -> str | None:
    units, (line, port) = {1: Unit(), 2: Unit()}, pty.openpty()
    tty.setraw(port)
    background(serve, line, units)
    link = Path("by-id").absolute()
    link.symlink_to(os.ttyname(port))
    c = Cluster(poletop, ("s1", "s2"), ())
    c.init(bus=["id,controller", "b,s1"], inverter=["id,bus,rated_kw", "i1,b,5", "i2,b,5"])
    paths = {1: os.ttyname(port), 2: os.ttyname(port) if WITHOUT else str(link)}
    c.wire("bus/b", *(f"{unit.entry(f'i{n}', serial=paths[n])}unit = {n}" for n, unit in units.items()))
    if c.show(f"gateway {c.config('bus/b')} --check").returncode and not WITHOUT:
        return None
    c.start(*c.controllers, "bus/b")
    c.deploy(CAPPED)
    needs(lambda: any(unit.writes for unit in units.values()), "a write")
    c.show("stop")
    has_stopped = until(lambda: all(unit.limit_kw() == 0 for unit in units.values()), 20)
    for n in units:
        c.show(f"why i{n}")
    return None if has_stopped else f"20 s after a stop, the limits are {[it.limit_kw() for it in units.values()]}"


main(story)
