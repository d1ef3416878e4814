"""Checks every permit that the gateways of one cluster have taken."""

from pathlib import Path


class Writers:
    """A gateway may write to the devices of its last permit, with versions that begin with that permit's number."""

    def __init__(self) -> None:
        self.broken: list[str] = []
        self.of_device: dict[str, str] = {}
        self._last: dict[str, tuple[int, list[str]]] = {}

    def follow(self, record: Path) -> None:
        for line in record.read_text().splitlines():
            gateway, number, *devices = line.split()
            before, had = self._last.get(gateway, (0, []))
            if int(number) <= before:
                self.broken.append(f"the versions of {gateway} fell from {before} to {number}")
            for device in had:
                self.of_device.pop(device, None)
            for device in devices:
                if self.of_device.setdefault(device, gateway) != gateway:
                    self.broken.append(f"{device} has two writers, {self.of_device[device]} and {gateway}")
            self._last[gateway] = (int(number), devices)
