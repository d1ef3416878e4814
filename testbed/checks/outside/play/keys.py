"""The authority's machine, and the carrying of keys from it to boards and operators, as operations.md describes."""
import re
import shutil
import subprocess
from collections.abc import Iterable
from pathlib import Path

from rig import Void

from .cluster import Cluster


class Keys:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.authority = cluster, cluster.work / "authority"
        self.boards: dict[str, Path] = {}  # where each enrolled node makes its keys
        shutil.copytree(cluster.work / "cluster", self.authority, ignore=shutil.ignore_patterns("data"))

    def issue(self) -> int:
        """Makes everyone a new key, and gives the least generation. Operators have theirs at once, and `retired` is Ann's last."""
        generation = self._generation(self._run("rotate", "issue", "--all", "--out", self.authority))
        if self.boards:
            self.enrol(list(self.boards))
        profiles = self.cluster.work / "cluster/operators"
        shutil.copy(profiles / "ann.toml", profiles / "retired.toml")
        for profile in (self.authority / "operators").iterdir():
            Path(shutil.copy(profile, profiles / "draft")).replace(profiles / profile.name)
        return generation

    def enrol(self, names: list[str]) -> int:
        for name in names:
            self._run("enrol", "request", name, self.boards.setdefault(name, self.cluster.work / "boards" / name))
        said = self._run("enrol", "sign", *(self.boards[name] / "request.pem" for name in names), "--out", self.authority, "--yes")
        for name in names:
            self._run("enrol", "accept", self._issued(name), self.boards[name])
        return self._generation(said)

    def install(self, names: Iterable[str]) -> None:
        """As `cp` would, so a daemon may read half a file."""
        for name in names:
            self.cluster.events.add("key", node=name)
            shutil.copyfile(self.boards.get(name, self._issued(name)) / "credentials.pem", self.cluster.nodes[name].folder / "credentials.pem")

    def _issued(self, name: str) -> Path:
        return Path(self.authority, "gateways" if "/" in name else "controllers", name)

    def _run(self, *words: str | Path) -> str:
        done = subprocess.run([self.cluster.poletop, *words], stdin=subprocess.DEVNULL, capture_output=True, text=True, check=False)
        if done.returncode:
            raise Void(f"{words} failed: {done.stderr}")
        return done.stdout + done.stderr

    @staticmethod
    def _generation(said: str) -> int:
        return int(re.findall(r"generation (\d+)", said)[0])
