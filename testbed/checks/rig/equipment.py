"""Equipment on a gateway's socket."""

import contextlib
import json
import socket
from collections.abc import Callable, Iterable, Mapping
from time import sleep

from .cluster import Cluster
from .record import Record
from .waiting import background, now

# The values of each device's input, by column.
Readings = Mapping[tuple[str, str], Mapping[str, float]]


def send(link: socket.socket, **line: object) -> None:
    link.sendall(json.dumps(line).encode() + b"\n")


class SocketClient:
    """Offers its devices at a path or a port, and sends what `measure` gives once a period. It connects again if it must.

    Its samples begin anew with each connection, unless they keep to the beat of `first`.
    """

    has_own_timer = False
    knows_ended = True

    def __init__(
        self,
        path: str,
        devices: Iterable[str],
        measure: Callable[[], Readings],
        period: float = 0.2,
        first: float | None = None,
        port: int | None = None,
    ) -> None:
        self.path, self.devices, self.measure = path, list(devices), measure
        self.period, self.first, self.port, self.is_on = period, first, port, True
        # When each sample was taken, and how late that was.
        self.lags: list[tuple[float, float]] = []
        background(self._run)

    def hear(self, text: str, link: socket.socket) -> None:
        """Takes one whole line from the gateway."""
        raise NotImplementedError

    def statuses(self) -> list[dict[str, object]]:
        """What it reads back of its outputs."""
        return []

    def offered(self) -> list[str]:
        return self.devices

    def await_sample(self, seconds: float) -> None:
        sleep(seconds)

    def _run(self) -> None:
        while True:
            if self.is_on:
                with (
                    contextlib.suppress(OSError),
                    socket.socket(socket.AF_INET if self.port else socket.AF_UNIX) as link,
                ):
                    link.connect(("127.0.0.1", self.port) if self.port else self.path)
                    self._talk(link)
            sleep(0.05)

    def _talk(self, link: socket.socket) -> None:
        # An earlier release refuses the field, so it has a line of its own.
        if self.knows_ended:
            send(link, type="offer", devices=[], ended=True)
        send(link, type="offer", devices=self.offered(), **({"own_timer": True} if self.has_own_timer else {}))
        self.listener = background(self._listen, link)
        due = now() if self.first is None else now() + (self.first - now()) % self.period
        while True:
            self.await_sample(max(0, due - now()))
            if not self.is_on:
                return link.shutdown(socket.SHUT_RDWR)
            self.taken = taken = now()
            self.lags.append((taken, taken - due))
            due += self.period * (1 + max(0, taken - due) // self.period)
            readings = list(self.measure().items())
            rows = [{"device": device, "input": name, "values": values} for (device, name), values in readings]
            send(link, type="readings", taken=taken, readings=rows)
            for status in self.statuses():
                send(link, type="status", status="written", **status)

    def _listen(self, link: socket.socket) -> None:
        with contextlib.suppress(OSError), link.makefile() as lines:
            # A gateway that is killed may leave half a line.
            for text in (it for it in lines if it.endswith("\n") and "unknown field `ended`" not in it):
                self.hear(text, link)


class Equipment(SocketClient, Record):
    """It notes each write, here and in the cluster's record."""

    def __init__(
        self,
        cluster: Cluster,
        gateway: str,
        devices: Iterable[str],
        measure: Callable[[], Readings],
        period: float = 0.2,
        first: float | None = None,
        port: int | None = None,
    ) -> None:
        Record.__init__(self)
        self.cluster, self.gateway = cluster, gateway
        super().__init__(cluster.socket(gateway), devices, measure, period, first, port)

    def hear(self, text: str, link: socket.socket) -> None:
        line = json.loads(text)
        if line["type"] == "ended":
            # It is noted as the lapse that the client then applies.
            last = self.last(line["device"], line["output"])
            value = line["failsafe"] if last.get("failsafe") is None else last["failsafe"]
            line = {"revision": 0, "host": self.gateway} | last | line
            line.update(type="write", value=value, failsafe=value, source="lapse", version=0, expires=now(), new=False)
        if line["type"] == "write":
            line.update(at=now(), gateway=self.gateway)
            self.note(line)
            self.cluster.record.note(line)
        elif line["type"] == "renew":
            self.last(line["device"], line["output"])["expires"] = line["expires"]
        elif line["type"] == "error":
            print("the gateway refused a line:", line)


class ReadBack(Equipment):
    """It says which value each of its outputs has, as `--wait` needs."""

    def statuses(self) -> list[dict[str, object]]:
        return [{key: write[key] for key in ("device", "output", "value")} for write in self.latest()]


class Client(Equipment):
    """It sends its `readings`, which a story may change, and offers their devices too."""

    def __init__(self, cluster: Cluster, gateway: str, readings: Readings, devices: Iterable[str] = ()) -> None:
        self.readings = readings
        super().__init__(
            cluster, gateway, sorted({device for device, _ in readings} | set(devices)), lambda: self.readings
        )


class Bus(Equipment):
    """These devices, and their gateway's bus at 1 pu."""

    def __init__(self, cluster: Cluster, gateway: str, devices: Iterable[str]) -> None:
        super().__init__(cluster, gateway, devices, lambda: {(gateway, "voltage"): {"pu": 1.0}})

    def offered(self) -> list[str]:
        return [self.gateway, *self.devices]


def equip(cluster: Cluster, gateway: str, ids: list[str], power: Mapping[str, float] | None = None) -> Equipment:
    """Inverters that make 3 kW, or what `power` has for them at the time."""

    def measure() -> Readings:
        return {(f"inverter/{it}", "power"): {"kw": (power or {}).get(it, 3)} for it in ids}

    return Equipment(cluster, gateway, [f"inverter/{it}" for it in ids], measure)
