"""One of the two grids, with its equipment, historian and outstation."""

from functools import partial
from pathlib import Path

from rig.cluster import PORT, Cluster
from rig.equipment import ReadBack, Readings
from rig.files import write
from rig.waiting import needs, now

from .first import BUSES, INVERTERS, Meaning

AVAILABLE_KW, BEGAN = 8, now()
# Only a failing check ever waits this long.
TIMEOUT = "--timeout 120s"


class Twin(Cluster):
    """The grid model has more tables and columns than the first program declares."""

    def __init__(self, poletop: str, name: str, place: int, meaning: Meaning) -> None:
        super().__init__(poletop, poles=["p1"], root=Path(name).resolve())
        self.name, self.meaning, self.port = name, meaning, PORT + 100 * place
        self.addresses = {it: f"127.0.0.1:{self.port + n}" for n, it in enumerate(self.controllers)}
        self.gateways = [f"bus/{it}" for it in BUSES]

    def environment(self, role: str = "administer") -> dict[str, str]:
        return super().environment(role) | {"POLETOP_HISTORIAN": f"127.0.0.1:{self.port + 50}"}

    def begin(self, key: str, points: list[str]) -> None:
        hosts = {"f0": "p1", "f1": "s3"}
        self.init(
            f"--operator {key}",
            feeder=["id,controller", *(f"{it},{host}" for it, host in hosts.items())],
            bus=["id,feeder,backup,controller", *(f"{it},{on},{off},{hosts[on]}" for it, (on, off) in BUSES.items())],
            inverter=["id,bus,rated_kw,supply,tie", *(f"{it},{bus},10,f1,b0" for it, bus in INVERTERS.items())],
            meter=["id,bus,rated_kw", "m0,b0,20", "i0,b2,20"],
        )
        for gateway in self.gateways:
            self.configure(gateway, trust_clock=True)
        self.start(*self.controllers, *self.gateways)
        for bus in BUSES:
            meters = {"b0": ["meter/m0"], "b2": ["meter/i0"]}.get(bus, [])
            devices = [f"bus/{bus}", *(f"inverter/{it}" for it in INVERTERS if INVERTERS[it] == bus), *meters]
            ReadBack(self, f"bus/{bus}", devices, partial(self._measure, bus))
        write(self.root / "first.rules", self.meaning.first.text())
        self.must(f"deploy first.rules --grid cluster/grid --yes {TIMEOUT}")
        listen = f"--listen 127.0.0.1:{self.port + 50}"
        self.spawn("historian", f"historian history {listen} --period 2s --look 1s", "operate")
        write(self.root / "scada.toml", f'poll_s = 1\n[modbus]\nlisten = "127.0.0.1:{self.port + 60}"', *points)
        self.spawn("scada", "scada scada.toml", "operate")
        needs(lambda: "Serving" in self.log("scada"), "the outstation", 120)

    def say(self, text: str) -> None:
        print(f"{now() - BEGAN:7.2f}  {text}", flush=True)

    def limit(self, inverter: str) -> float | None:
        return self.record.value(f"inverter/{inverter}")

    def _measure(self, bus: str) -> Readings:
        if (pu := self.meaning.pu[bus]) is None:
            return {}
        readings = {(f"bus/{bus}", "voltage"): {"pu": pu}}
        for inverter in (it for it in INVERTERS if INVERTERS[it] == bus):
            limit = self.limit(inverter) or 0
            values = {"kw": min(limit, AVAILABLE_KW), "limit_kw": limit, "available_kw": AVAILABLE_KW}
            readings[f"inverter/{inverter}", "power"] = values
        return readings
