"""What can run a scenario: a build of Poletop, or a peer."""

import os
import subprocess
import sys
from pathlib import Path

from analysis.results import PEERS
from analysis.tools import ROOT, TARGET, nats_server


class Contender:
    def __init__(self, name, options):
        self.name, self.is_peer = name, name in PEERS
        self.verb = [name if self.is_peer else "sim" if options.sim else "run"]
        if self.is_peer:
            self.binary = options.peers.resolve() if options.peers else _build(ROOT, "poletop-peers")
            self.verb += ["--nats-server", nats_server()] if name == "central" else []
        elif name == "tree":
            self.binary = _build(ROOT, "poletop")
        elif Path(name).is_file():
            self.name, self.binary = Path(name).name, Path(name).resolve()
        else:
            self.binary = _build(_check_out(name), "poletop")

    def can_run(self, name, text):
        """Peers have only curtail.rules, and no operator."""
        if self.name == "ideal":
            return name == "clouds"
        beyond = ["deploy", "put", "delete"] + ["pause"] * (self.name == "textbook")
        is_plain = 'program = "curtail.rules"' in text and not any(f'do = "{verb}"' in text for verb in beyond)
        return is_plain or not self.is_peer


def _build(folder, package):
    environment = os.environ | {"CARGO_TARGET_DIR": str(folder / "target")}
    subprocess.run(["cargo", "build", "--release", "--package", package], cwd=folder, env=environment, check=True)
    return folder / "target" / "release" / package


def _check_out(revision):
    found = subprocess.run(["git", "rev-parse", "--verify", f"{revision}^{{commit}}"], cwd=ROOT, capture_output=True)
    if found.returncode:
        sys.exit(f"{revision} is not a commit, a file, `tree` or a peer")
    folder = TARGET / "builds" / found.stdout.decode().strip()
    if not folder.exists():
        archive = subprocess.run(["git", "archive", revision], cwd=ROOT, capture_output=True, check=True).stdout
        folder.mkdir(parents=True)
        subprocess.run(["tar", "--extract"], input=archive, cwd=folder, check=True)
    return folder
