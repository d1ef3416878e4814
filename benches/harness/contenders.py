"""What can run a scenario: a build of Poletop, or a peer."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

from analysis.results import PEERS
from analysis.tools import ROOT, TARGET, nats_server

BUILDS = TARGET / "builds"
# By hash, since not every copy of the history has its tags.
NAMED = {"first-working": "602dc94ec65bb5897c8f9d47d8c2d88c05d13211"}
STRAIGHT = ["central", "--straight", "--standby", "--by-exception"]


class Contender:
    def __init__(self, name, options):
        self.name, self.is_peer = name, name in PEERS
        self.verb = STRAIGHT if name == "central-straight" else [name if self.is_peer else "sim" if options.sim else "run"]
        if self.is_peer:
            self.binary = options.peers.resolve() if options.peers else _build("poletop-peers")
            self.verb += ["--nats-server", nats_server()] if name == "central" else []
        elif name == "tree":
            self.binary = _build("poletop")
        elif Path(name).is_file():
            self.name, self.binary = Path(name).name, Path(name).resolve()
        else:
            self.binary = build_commit(name)

    def can_run(self, name, text):
        """Peers have only curtail.rules, no operator and no wired gateways. Central has curtail-tolerant.rules too."""
        if self.name == "ideal":
            return name == "clouds"
        beyond = ["deploy", "put", "delete"] + ["pause"] * (self.name == "textbook")
        programs = ["curtail"] + ["curtail-tolerant"] * self.name.startswith("central")
        is_plain = any(f'program = "{it}.rules"' in text for it in programs) and "wired = true" not in text
        is_plain &= not any(f'do = "{verb}"' in text for verb in beyond)
        return is_plain or not self.is_peer


def _build(package, folder=ROOT, target=TARGET):
    environment = os.environ | {"CARGO_TARGET_DIR": str(target)}
    # The default members include poletop-edge, which poles run if it lies beside poletop.
    chosen = [] if package == "poletop" else ["--package", package]
    subprocess.run(["cargo", "build", "--release", *chosen], cwd=folder, env=environment, check=True)
    return target / "release" / package


def build_commit(revision, mend=lambda folder: None):
    """Gives its binary, which is kept. `mend` may change the sources first."""
    revision = NAMED.get(revision, revision)
    found = subprocess.run(["git", "rev-parse", "--verify", f"{revision}^{{commit}}"], cwd=ROOT, capture_output=True)
    if found.returncode:
        sys.exit(f"{revision} is not a commit, a file, `tree` or a peer")
    binary, folder = BUILDS / found.stdout.decode().strip() / "poletop", BUILDS / "sources"
    if not binary.exists():
        archive = subprocess.run(["git", "archive", revision], cwd=ROOT, capture_output=True, check=True).stdout
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir(parents=True)
        # Commits share their build of the libraries. Cargo goes by dates, so the sources must be newer than it.
        subprocess.run(["tar", "--extract", "--touch"], input=archive, cwd=folder, check=True)
        mend(folder)
        edge = BUILDS / "target" / "release" / "poletop-edge"
        # Older commits have none, and must not be given another commit's.
        edge.unlink(missing_ok=True)
        built = _build("poletop", folder, BUILDS / "target")
        binary.parent.mkdir(exist_ok=True)
        if edge.exists():
            shutil.copy(edge, binary.parent)
        shutil.copy(built, binary)
    return binary
