"""What each of the control room's screens shows as a good value of each inverter's limit, and what the inverters really held."""

import json
import socket
import struct
from collections.abc import Callable
from time import sleep
from typing import Any

from .cluster import Cluster
from .dnp3 import READ, Dnp3Master
from .grids.coop import Unit
from .modbus import ModbusMaster
from .story import background, now

Limits = dict[str, float]
INVERTERS, FAILSAFE_KW, STALE_S = ("i1", "i2", "i3"), 2, 5
ON_FEEDER = {"f1": ("i1", "i2"), "f2": ("i3",)}
POINTS = [
    f"poll_s = 1\nstale_s = {STALE_S}",
    'modbus = { listen = "127.0.0.1:5020" }\niec104 = { listen = "127.0.0.1:2404" }\ndnp3 = [{ listen = "127.0.0.1:20000" }]',
    *(
        f'[[measurement]]\nname = "{it}"\nrelation = "limit"\nkey = ["{it}"]\ncolumn = "kw"\ndnp3 = {n}\nioa = {n + 1}\nmodbus = {2 * n}'
        for n, it in enumerate(INVERTERS)
    ),
]


def has_held(unit: Unit, kw: float, begin: float, end: float) -> bool:
    before = [value for at, _, value in unit.writes if at < begin]
    during = [value for at, _, value in unit.writes if begin <= at <= end]
    return any(abs(value / 100 - kw) < 0.011 for value in before[-1:] + during)


class Screens:
    """Reads each screen twice a second. `shown` has, by screen, when each reading began and ended, and what it gave."""

    def __init__(self, cluster: Cluster) -> None:
        cluster.scada(*POINTS)
        self.cluster, self.modbus_master, self.dnp3_master = cluster, ModbusMaster(), Dnp3Master(20000)
        self.shown: dict[str, list[tuple[float, float, Limits]]] = {}
        screens = (self.watch, self.why, self.sites, self.alarms, self.modbus, self.dnp3, self.iec104)
        self.readers = [background(self._keep_reading, screen) for screen in screens]

    def _keep_reading(self, screen: Callable[[], Limits]) -> None:
        while True:
            began, limits = now(), screen()
            self.shown.setdefault(screen.__name__, []).append((began, now(), limits))
            sleep(0.5)

    def answer(self, line: str) -> Any:
        return json.loads(self.cluster.run(f"{line} --json --timeout 5s").stdout or "{}")

    def watch(self) -> Limits:
        rows = self.answer("watch limit --once")
        return {it: kw for it, kw, _ in rows.get("table", {}).get("rows", []) if [it] not in rows["doubtful"]}

    def why(self) -> Limits:
        setpoints = {
            it: output["setpoint"] for it in INVERTERS for output in self.answer(f"why {it}").get("outputs", [])
        }
        return {
            it: setpoint["value"] for it, setpoint in setpoints.items() if setpoint and setpoint["source"] != "presumed"
        }

    def sites(self) -> Limits:
        """`status` has the sums of these counts. The sites s1 and s2 have a feeder each."""
        counts = {
            f"f{it['name'][1]}": it["failsafes"] - it["presumed"]
            for it in self.answer("sites").get("sites", [])
            if it["gateways"]
        }
        return {
            it: FAILSAFE_KW
            for feeder, all_its in ON_FEEDER.items()
            for it in all_its
            if counts.get(feeder) == len(all_its)
        }

    def active_alarms(self) -> list[Any]:
        return [it for it in self.answer("alarms").get("alarms", []) if not it["cleared_ms"] and not it["is_unseen"]]

    def alarms(self) -> Limits:
        wholly = ("2 devices are in fail-safe", "i3 is in fail-safe")
        return {
            it: FAILSAFE_KW
            for alarm in self.active_alarms()
            if alarm["message"].startswith(wholly)
            for it in ON_FEEDER[alarm["feeder"]]
        }

    def modbus(self) -> Limits:
        return {it: kw for n, it in enumerate(INVERTERS) if (kw := self.modbus_master.number(2 * n)) is not None}

    def dnp3(self) -> Limits:
        floats = struct.iter_unpack("<Bf", self.dnp3_master.call(READ, bytes([30, 5, 6]))[7:])
        return {it: kw for it, (flags, kw) in zip(INVERTERS, floats, strict=True) if flags & 1}

    def iec104(self) -> Limits:
        start, interrogation = [0x68, 4, 7, 0, 0, 0], [0x68, 14, 0, 0, 0, 0, 100, 1, 6, 0, 1, 0, 0, 0, 0, 20]
        limits: Limits = {}
        with socket.create_connection(("127.0.0.1", 2404), 20) as link, link.makefile("rb") as incoming:
            link.sendall(bytes(start + interrogation))
            while (frame := incoming.read(incoming.read(2)[1]))[4:7] != bytes([100, 1, 10]):
                if frame[4:5] == bytes([13]):
                    floats = struct.iter_unpack("<HxfB", frame[10:])
                    limits |= {INVERTERS[ioa - 1]: kw for ioa, kw, quality in floats if not quality}
        return limits
