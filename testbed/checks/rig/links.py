"""Links that break."""

import contextlib
import socket
import subprocess
from collections.abc import Iterable

from .waiting import background


def _add(matches: Iterable[str], first: str = "") -> None:
    rules = "".join(f"{it} drop; " for it in matches)
    table = f"table ip cut {{ chain links {{ type filter hook input priority 0; {rules}}}; }}"
    subprocess.run(["nft", "-f", "-"], input=f"{first}{table}\n", text=True, check=True)


def drop(*matches: str) -> None:
    """From now on just those packets are dropped that fit one of these, in the words of nftables."""
    _add(matches, first="add table ip cut; delete table ip cut; ")


def drop_too(*matches: str) -> None:
    _add(matches)


def heal() -> None:
    drop()


class Proxy:
    """Passes TCP on. `cut` makes the open connections go silent, with nothing closed at the far end."""

    def __init__(self, port: int, target: tuple[str, int]) -> None:
        self.target, self.generation = target, 0
        self.kept: list[socket.socket] = []
        background(self._accept, socket.create_server(("127.0.0.1", port)))

    def cut(self) -> None:
        self.generation += 1

    def _accept(self, listener: socket.socket) -> None:
        while True:
            near, far = listener.accept()[0], socket.create_connection(self.target)
            self.kept += [near, far]
            background(self._pass, near, far, self.generation)
            background(self._pass, far, near, self.generation)

    def _pass(self, source: socket.socket, sink: socket.socket, generation: int) -> None:
        with contextlib.suppress(OSError):
            while (data := source.recv(65536)) and generation == self.generation:
                sink.sendall(data)
            if generation == self.generation:
                sink.shutdown(socket.SHUT_RDWR)
