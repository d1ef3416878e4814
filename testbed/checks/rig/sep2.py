"""Real controllers and a real IEEE 2030.5 server."""

import hashlib
import json
import re
import shutil
import ssl
import subprocess
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

from .cluster import PORT, Cluster, own_host
from .files import Row, write, write_csv
from .waiting import needs

ENTERPRISE = 12345
# Only a failing check ever waits this long.
PATIENCE_S = 120
SERVER = "cluster/sep2"


def wait_until(what: str, has_come: Callable[[], object]) -> None:
    needs(has_come, what, PATIENCE_S, gap=0.1)


def two_controllers() -> list[Row]:
    """The fewest that can save."""
    addresses = {f"s{n}": f"{own_host()}:{PORT + 10 * n}" for n in (1, 2)}
    return [{"id": name, "substation": "a", "kind": "substation", "address": it} for name, it in addresses.items()]


def certify(name: str | Path) -> str:
    """Makes a key and a certificate, and gives its LFDI."""
    request = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test"
    files = ["-keyout", f"{name}.key", "-out", f"{name}.pem"]
    subprocess.run(["openssl", *request.split(), *files], check=True, capture_output=True)
    return hashlib.sha256(ssl.PEM_cert_to_DER_cert(Path(f"{name}.pem").read_text())).hexdigest()[:40].upper()


class Utility(Cluster):
    is_tethered, may_be_unconfirmed = True, ("stop",)

    def __init__(self, poletop: Path, folder: Path, grid: Mapping[str, Sequence[Row]], flags: str = "") -> None:
        super().__init__(str(poletop.resolve()), (), (str(row["id"]) for row in grid["controller"]), folder.resolve())
        self.settings: dict[str, object] = {"enterprise": ENTERPRISE, "trust_clock": True}
        for table, rows in grid.items():
            write_csv(folder / f"grid/{table}.csv", rows)
        self.must(f"init grid {flags}")
        self.configure_server(listen="127.0.0.1:0")

    def configure_server(self, folder: str = SERVER, **settings: object) -> None:
        self.settings |= settings
        write(self.root / folder / "sep2.toml", *(f"{key} = {json.dumps(it)}" for key, it in self.settings.items()))

    def install(self, certificate: Path, key: Path) -> None:
        shutil.copy(certificate, self.root / SERVER / "server.pem")
        shutil.copy(key, self.root / SERVER / "server.key")

    def install_any_certificate(self) -> None:
        certify(self.root / SERVER / "server")

    def deploy_file(self, program: Path) -> None:
        self.must(["deploy", program, "--grid", "cluster/grid", "--yes", "--timeout", f"{PATIENCE_S}s"])

    def start_server(self, name: str = "server", folder: str = SERVER) -> str:
        """Waits until it serves, and gives its address."""

        def addresses() -> list[str]:
            return re.findall(r"Serving IEEE 2030.5 at https://(\S+)/dcap", self.log(name))

        self.log_file(name).touch()
        earlier = len(addresses())
        self.serve(name, f"sep2 {folder}/sep2.toml")
        wait_until("the server", lambda: addresses()[earlier:] or name in self.dead())
        assert addresses()[earlier:], self.log(name)
        return addresses()[-1]
