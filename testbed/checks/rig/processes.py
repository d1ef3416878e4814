"""Starting, pausing and ending processes, and making sure that none outlives its check."""

import contextlib
import json
import os
import signal
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import Any

Process = subprocess.Popen[bytes]

# What follows this has a network, mounts and processes of its own, which end with it. It needs root or user namespaces.
ALONE = ["unshare", "--net", "--pid", "--kill-child", "--mount-proc", *["--map-root-user"] * (os.geteuid() != 0)]
# faketime names files in /dev/shm by process id, and each namespace uses the same ids.
ALONE += ["sh", "-c", 'ip link set lo up && mount -t tmpfs tmpfs /dev/shm && "$@"', "-"]


class Processes(contextlib.AbstractContextManager[Any]):
    """Each has a name and a log, and runs in `root`. Used as a context, this kills those that are left."""

    def __init__(self, root: Path = Path()) -> None:
        self.root = self.logs = root
        self.processes: dict[str, Process] = {}
        # What comes before a process's command, to put it on another network or on some cores.
        self.wrappers: dict[str, Sequence[str | Path]] = {}

    def __exit__(self, *_: object) -> None:
        Processes.kill(self, *self.processes)

    def launch(self, name: str, command: Sequence[str | Path], **how: Any) -> None:
        with self.log_file(name).open("a") as log:
            usual: dict[str, Any] = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log, "cwd": self.root}
            self.processes[name] = subprocess.Popen([*self.wrappers.get(name, ()), *command], **usual | how)

    def log_file(self, name: str) -> Path:
        return self.logs / f"{name.replace('/', '-')}.log"

    def log(self, name: str) -> str:
        return self.log_file(name).read_text()

    def send(self, how: int, *names: str) -> None:
        for name in names:
            self.processes[name].send_signal(how)

    def pause(self, *names: str) -> None:
        self.send(signal.SIGSTOP, *names)

    def resume(self, *names: str) -> None:
        self.send(signal.SIGCONT, *names)

    def kill(self, *names: str, how: int = signal.SIGKILL) -> None:
        self.send(how, *names)
        for name in names:
            self.wait(name)

    def stop(self, *names: str) -> None:
        self.kill(*names, how=signal.SIGTERM)

    def wait(self, name: str, seconds: float | None = None) -> int:
        """Gives its exit status, and forgets it."""
        status = self.processes[name].wait(seconds)
        if tether := self.processes.pop(name).stdin:
            tether.close()
        return status

    def dead(self) -> dict[str, int]:
        return {name: it.returncode for name, it in list(self.processes.items()) if it.poll() is not None}


class Helper:
    """A Python module in a process of its own, which runs ahead of the nodes if that is allowed.

    It takes orders as lines of JSON, and must end when its input closes.
    """

    def __init__(self, module: str, *arguments: str | Path, stdout: int | None = None) -> None:
        environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
        command = [sys.executable, "-B", "-m", module, *map(str, arguments)]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=stdout, env=environment, text=True)
        with contextlib.suppress(PermissionError):
            os.setpriority(os.PRIO_PROCESS, self.process.pid, -15)

    def tell(self, order: object) -> None:
        assert self.process.stdin
        self.process.stdin.write(json.dumps(order) + "\n")
        self.process.stdin.flush()

    def finish(self) -> None:
        assert self.process.stdin
        self.process.stdin.close()
        self.process.wait()
