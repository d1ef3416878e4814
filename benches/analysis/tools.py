"""Installs what the benchmark needs into target/tools, and nowhere else."""

import importlib
import shutil
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
TARGET = ROOT / "target"
TOOLS = TARGET / "tools"


def matplotlib():
    """Gives pyplot, set to draw without a display."""
    folder = TOOLS / "python"
    if not (folder / "matplotlib").exists():
        install = [sys.executable, "-m", "pip", "install", "--quiet", "--target", folder, "matplotlib"]
        subprocess.run(install, check=True)
    if str(folder) not in sys.path:
        sys.path.insert(0, str(folder))
    importlib.import_module("matplotlib").use("Agg")
    return importlib.import_module("matplotlib.pyplot")


def nats_server():
    """One on the PATH, or else Debian's, unpacked."""
    unpacked = TOOLS / "nats" / "usr" / "sbin" / "nats-server"
    if found := shutil.which("nats-server") or shutil.which(unpacked):
        return found
    if not shutil.which("apt-get"):
        sys.exit("Central needs nats-server on the PATH: see https://nats.io/download")
    TOOLS.mkdir(parents=True, exist_ok=True)
    subprocess.run(["apt-get", "download", "nats-server"], cwd=TOOLS, check=True)
    subprocess.run(["dpkg-deb", "--extract", max(TOOLS.glob("nats-server_*.deb")), TOOLS / "nats"], check=True)
    return unpacked
