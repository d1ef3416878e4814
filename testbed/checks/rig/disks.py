"""A node's data folder, and the harm that it can come to. Mounting needs a mount namespace of one's own."""

import contextlib
import random
import shutil
import subprocess
from pathlib import Path


def mount(folder: Path, options: str) -> None:
    subprocess.run(["mount", "-t", "tmpfs", "-o", options, "none", folder], check=True)


class Disk:
    def __init__(self, path: Path) -> None:
        self.path, self.filler, self.image, self.size = path, path / "filler", path.with_name("disk"), ""

    def wipe(self) -> None:
        shutil.rmtree(self.path, ignore_errors=True)

    def copy_to(self, copy: Path) -> None:
        def copy_file(source: str, target: str) -> None:
            # A running node may rename a file meanwhile.
            with contextlib.suppress(FileNotFoundError):
                shutil.copy2(source, target)

        shutil.copytree(self.path, copy, ignore=shutil.ignore_patterns("*.sock", "filler"), copy_function=copy_file)

    def put_back(self, copy: Path) -> None:
        self.wipe()
        shutil.copytree(copy, self.path, dirs_exist_ok=True)

    def spoil(self, rng: random.Random) -> None:
        """Cuts each file short, or flips some of its bits."""
        for path in sorted(path for path in self.path.rglob("*") if path.is_file()):
            data = bytearray(path.read_bytes())
            if not data or rng.random() < 0.3:
                del data[len(data) // 2 :]
            else:
                for _ in range(1 + len(data) // 2000):
                    data[rng.randrange(len(data))] ^= 1 << rng.randrange(8)
            path.write_bytes(data)

    def limit(self, size: str) -> None:
        """Makes it a small file system, which can be filled. Its node must not be running."""
        self.size = size
        self.path.mkdir(exist_ok=True)
        mount(self.path, f"size={size}")

    def fill(self) -> None:
        mount(self.path, f"remount,size={shutil.disk_usage(self.path).used + (1 << 20)}")
        with contextlib.suppress(OSError), self.filler.open("ab", buffering=0) as filler:
            while True:
                filler.write(bytes(4096))

    def free(self) -> bool:
        """Says whether it was full."""
        if is_full := self.filler.exists():
            mount(self.path, f"remount,size={self.size}")
            self.filler.unlink()
        return is_full

    def move_to_ext4(self) -> None:
        """Makes it a real file system, on a loop device."""
        subprocess.run(["mkfs.ext4", "-q", "-d", self.path, self.image, "96M"], check=True, stdout=subprocess.DEVNULL)
        self._attach()

    def lose_power(self) -> None:
        """One on ext4 loses what was not synced."""
        left = self.image.with_suffix(".cut")
        subprocess.run(["cp", "--sparse=always", self.image, left], check=True)
        subprocess.run(["umount", self.path], check=True)
        left.replace(self.image)
        self._attach()

    def _attach(self) -> None:
        subprocess.run(["mount", "-o", "loop,commit=600", self.image, self.path], check=True)
