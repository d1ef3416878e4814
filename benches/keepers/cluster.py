"""A grid on disk, and five real keepers of it."""

import csv
import http.client
import json
import shutil
import ssl
import subprocess
import threading
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from processes import KEEPERS, Depots, on_cores, resident_bytes, share_cores, wait_until
from rig.processes import Processes

CONTROLLERS_IN_LAKESHORE = 2400
# By default a keeper refuses what takes 25 s or 4 GB to compile.
LIMITS = "memory_mb = 8000\ncompile_memory_mb = 7000\ncompile_deadline_s = 250\n"
WATCH_EVERY_S = 0.1


@dataclass
class Site:
    """Where the binaries and the files are."""

    binaries: Path
    folder: Path

    def set_up(self, times: float, seed: int) -> None:
        """A folder that an earlier run has made is used again, without what that run did to its grid."""
        pristine = self.folder / "pristine"
        if not pristine.exists():
            shutil.rmtree(self.folder, ignore_errors=True)
            self.folder.mkdir(parents=True)
            self._make(times, seed)
            shutil.copytree(self.grid, pristine)
        shutil.rmtree(self.grid)
        shutil.copytree(pristine, self.grid)
        for log in self.folder.glob("*.log"):
            log.unlink()

    def _make(self, times: float, seed: int) -> None:
        """The keepers get boards of their own, in areas with no feeder, so that no real process waits for a pole."""
        poletop, controllers = self.binaries / "poletop", str(round(CONTROLLERS_IN_LAKESHORE * times))
        generate = ["generate", "lakeshore", "--controllers", controllers, "--seed", str(seed), "--out", "grid"]
        subprocess.run([poletop, *generate], cwd=self.folder, check=True, stdout=subprocess.DEVNULL)
        sheet = self.folder / "grid/controller.csv"
        header, *rows = sheet.read_text().splitlines(keepends=True)
        # With only this file, `init` makes no folder for each gateway.
        sheet.unlink()
        sheet = self.folder / "controllers/controller.csv"
        sheet.parent.mkdir()
        sheet.write_text("".join([header, *(f"{name},{name},substation\n" for name in KEEPERS), *rows]))
        init = ["init", "controllers", "--first-port", "1100"]
        subprocess.run([poletop, *init], cwd=self.folder, check=True, stdout=subprocess.DEVNULL)
        shutil.copytree(self.folder / "grid", self.grid, dirs_exist_ok=True)
        for name in KEEPERS:
            self.config(name).write_text(LIMITS + self.config(name).read_text())

    @property
    def grid(self) -> Path:
        return self.folder / "cluster/grid"

    @property
    def profile(self) -> Path:
        return self.folder / "cluster/operators/administer.toml"

    def config(self, keeper: str) -> Path:
        return self.folder / "cluster/controllers" / keeper / "node.toml"

    def rows(self, sheet: str) -> list[dict[str, str]]:
        with open(self.grid / f"{sheet}.csv") as file:
            return list(csv.DictReader(file))


class Cluster:
    """It starts with empty disks. While it runs, each keeper is asked for its status ten times a second."""

    def __init__(self, site: Site) -> None:
        self.site = site
        self.elections = 0
        self.most_resident_bytes = 0
        self._statuses: dict[str, tuple[float, dict[str, Any]]] = {}
        self._addresses = {row["id"]: row["address"] for row in site.rows("controller") if row["id"] in KEEPERS}
        self._tls = ssl.create_default_context(cafile=site.folder / "cluster/authority.pem")
        self._tls.load_cert_chain(site.profile)
        self._stopping = threading.Event()
        self._keepers = Processes(site.folder)
        own_cores, self._other_cores = share_cores()
        self._cores = dict(zip(KEEPERS, own_cores, strict=True))
        for name in KEEPERS:
            shutil.rmtree(site.config(name).parent / "data", ignore_errors=True)
            self.start([name])
            threading.Thread(target=self._watch, args=(name,), daemon=True).start()
        self.depots = self.start_depots("serve")

    def start(self, keepers: list[str]) -> None:
        for name in keepers:
            words = [self.site.binaries / "poletop", "node", self.site.config(name), "--exit-with-parent"]
            self._keepers.launch(name, on_cores(self._cores[name], *map(str, words)), stdin=subprocess.PIPE)

    def kill(self, keepers: list[str]) -> None:
        self._keepers.kill(*(name for name in keepers if name in self._keepers.processes))
        for name in keepers:
            self._statuses.pop(name, None)

    def has_leader(self) -> bool:
        return any(status["role"] == "leader" for _, status in list(self._statuses.values()))

    def says(self, keeper: str, field: str) -> bool:
        """Whether its latest status has anything there."""
        return bool(self._statuses.get(keeper, (0, {}))[1].get(field))

    def start_depots(self, mode: str) -> Depots:
        return Depots(on_cores(self._other_cores, self.site.binaries / "poletop-depots", mode, self.site.grid.parent))

    def command(self, *words: str | Path) -> list[str | Path]:
        return on_cores(self._other_cores, self.site.binaries / "poletop", *words, "--profile", self.site.profile)

    def get(self, keeper: str, path: str, patience_s: float) -> bytes | None:
        """The answer, unless it is refused or late."""
        host, port = self._addresses[keeper].split(":")
        connection = http.client.HTTPSConnection(host, int(port), timeout=patience_s, context=self._tls)
        try:
            connection.request("GET", path)
            response = connection.getresponse()
            return response.read() if response.status == http.client.OK else None
        except (OSError, http.client.HTTPException):
            return None
        finally:
            connection.close()

    def _watch(self, keeper: str) -> None:
        """A keeper that loses the lead and wins it back between two answers is missed."""
        was_leader = False
        while not self._stopping.wait(WATCH_EVERY_S):
            if process := self._keepers.processes.get(keeper):
                self.most_resident_bytes = max(self.most_resident_bytes, resident_bytes(process.pid))
            asked = time.monotonic()
            if answer := self.get(keeper, "/v1/status", patience_s=5):
                status = json.loads(answer)
                self._statuses[keeper] = (asked, status)
                self.elections += status["role"] == "leader" and not was_leader
                was_leader = status["role"] == "leader"

    def leader(self) -> str:
        """Or any keeper, if none leads."""
        return next((name for name, (_, it) in list(self._statuses.items()) if it["role"] == "leader"), KEEPERS[0])

    def settle(self, limit_s: float) -> bool:
        """Waits until, for longer than `status` takes to show a compile, all agree and none shows one."""
        calm_since = time.monotonic()

        def is_settled() -> bool:
            nonlocal calm_since
            now = time.monotonic()
            fresh = [status for asked, status in list(self._statuses.values()) if now - asked < 1]
            roles = sorted(status["role"] for status in fresh if not status["compiling"])
            if roles != ["follower"] * (len(KEEPERS) - 1) + ["leader"] or len({it["revision"] for it in fresh}) > 1:
                calm_since = now
            return now - calm_since > 2.5

        return wait_until(is_settled, time.monotonic() + limit_s)

    def pids(self) -> list[int]:
        return [it.pid for it in self._keepers.processes.values()]

    def stop_watching(self) -> None:
        self._stopping.set()

    def stop(self) -> None:
        self.stop_watching()
        self.depots.stop()
        self.kill(KEEPERS)
