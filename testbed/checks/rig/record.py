"""What gateways have written to the equipment on their sockets."""

from typing import Any

from .waiting import now

# A `write` line of docs/driver-socket.md, with `at`, `gateway`, and the `expires` of its last renewal.
Write = dict[str, Any]


class Record:
    def __init__(self) -> None:
        self.writes: list[Write] = []
        self._by_output: dict[tuple[str, str], list[Write]] = {}

    def note(self, write: Write) -> None:
        self.writes.append(write)
        self.of(write["device"], write["output"]).append(write)

    def clear(self) -> None:
        self.writes.clear()
        self._by_output.clear()

    def of(self, device: str, output: str = "limit") -> list[Write]:
        return self._by_output.setdefault((device, output), [])

    def last(self, device: str, output: str = "limit") -> Write:
        return (self.of(device, output) or [{}])[-1]

    def latest(self) -> list[Write]:
        """The last write to each output."""
        return [writes[-1] for writes in list(self._by_output.values()) if writes]

    def value(self, device: str, output: str = "limit") -> float | None:
        """What was last written, whether or not its lease has ended."""
        return self.last(device, output).get("value")

    def state(self, device: str, output: str = "limit") -> tuple[float | None, str | None]:
        """The value and its source, at equipment that applies the fail-safe by itself when a lease ends."""
        last = self.last(device, output)
        if last.get("source") == "rule" and last.get("expires") and last["expires"] < now():
            return last.get("failsafe"), "lapse"
        return last.get("value"), last.get("source")

    def held(self, device: str, output: str = "limit") -> float | None:
        return self.state(device, output)[0]

    def computed(self, device: str, output: str = "limit") -> float | None:
        """The value in force, if the rules gave it."""
        value, source = self.state(device, output)
        return value if source == "rule" else None
