"""Two areas, an IEEE 2030.5 server, an aggregator and a client for one home, all of which are real."""

import json
import os
import subprocess
import time
from collections.abc import Iterable
from pathlib import Path

from rig import Void
from rig.cluster import PORT, SAVED_BUT_UNCONFIRMED
from rig.files import Row, write, write_csv
from rig.links import drop
from rig.sep2 import PATIENCE_S, SERVER, Utility, certify

from .judge import CLOCK_ERROR_S, POLL_S, Applied
from .meaning import NOMINAL_V, Home, Saved

KEEPERS, FAR = ("s1", "s2", "s3"), ("s4", "p1")
PORTS = {name: PORT + 10 * n for n, name in enumerate(KEEPERS + FAR)}
SERVERS_PORT, SUBSCRIBERS_PORT = 8443, 10443
# Each gateway's controller.
GATEWAYS = {"near": "s1", "next": "s2", "far": "p1"}
AGGREGATOR = "aggregator"
DRAWN = Path(__file__).resolve().parents[1]
PY20305 = os.environ.get("POLETOP_PY20305") or DRAWN.parents[2] / "target/sep2-python/bin/py20305"


def ports(nodes: Iterable[str]) -> str:
    return "{ " + ", ".join(str(PORTS[it]) for it in nodes) + " }"


def certify_for_loopback(name: str) -> None:
    """py20305 checks the server's address."""
    request = f"req -x509 -key {name}.key -out {name}.pem -subj /CN=server -addext subjectAltName=IP:127.0.0.1"
    certify(name)
    subprocess.run(["openssl", *request.split()], check=True, capture_output=True)


class Stage(Utility):
    """It runs in the current folder, in namespaces of its own."""

    def __init__(self, poletop: Path, saved: Saved, is_in_band: bool, subscriber: str | None) -> None:
        self.lfdis = {name: certify(name) for name in [*saved.homes, AGGREGATOR]}
        self.clients: dict[str, list[str]] = {}
        for name, home in saved.homes.items():
            self.clients.setdefault(home.client, []).append(name)
        self.subscriber = subscriber
        self.cuts: list[str] = []
        controllers: list[Row] = [
            {
                "id": name,
                "substation": "b" if name in FAR else "a",
                "kind": "substation" if name[0] == "s" else "pole",
                "address": f"127.0.0.1:{port}",
            }
            for name, port in PORTS.items()
        ]
        homes = [self.row_of(name, home) for name, home in saved.homes.items()]
        super().__init__(poletop, Path(), {"controller": controllers, "home": homes}, f"--keepers {','.join(KEEPERS)}")
        certify_for_loopback(f"{SERVER}/server")
        self.configure_server(listen=f"127.0.0.1:{SERVERS_PORT}")
        self.configure_server(registration="in-band" if is_in_band else "out-of-band")
        if subscriber:
            self.settings[f"notify.{self.lfdis[subscriber]}"] = f"https://127.0.0.1:{SUBSCRIBERS_PORT}"
            self.configure_server()

    def row_of(self, name: str, home: Home) -> Row:
        return {
            "id": home.id,
            "controller": GATEWAYS[home.gateway],
            "gateway": home.gateway,
            "sep2": self.lfdis[name],
            "aggregator": self.lfdis[AGGREGATOR] if home.client == AGGREGATOR and not home.is_shut_out else "",
            "poll_s": POLL_S,
            "post_s": POLL_S,
            "clock_error_s": CLOCK_ERROR_S,
            "stagger_s": home.stagger_s,
            "nominal_v": NOMINAL_V if home.has_a_voltage else "",
        }

    def write_sources(self, saved: Saved) -> None:
        write("program.rules", saved.program.text())
        write_csv("cluster/grid/home.csv", [self.row_of(name, home) for name, home in saved.homes.items()])

    def save(self, line: str) -> None:
        """An operator's change. One that would wait for its devices is cut short, and repeated if its outcome is unknown."""
        waits = line.startswith(("stop", "override", "lift"))
        # Release 0.6.0 has no such option.
        if (
            line.startswith(("deploy", "promote"))
            and "--yes" in line
            and "--shelve" in self.run("deploy --help").stdout
        ):
            line += " --shelve envelope --shelve order"
        line += f" --id {time.time_ns()} --timeout {1 if waits else PATIENCE_S}s"
        for _ in range(PATIENCE_S if waits else 1):
            if (done := self.run(line)).returncode in (0, SAVED_BUT_UNCONFIRMED):
                return
        raise Void(f"`{line}` failed: {done.said[:2000]}")

    def start_client(self, client: str) -> None:
        equipment = {"type": "custom", "class_path": "roofs.inverter.Inverter"}
        homes = self.clients[client]
        settings = {
            # On a busy machine, the clock that it would set from the server's is out by more than `clock_error_s`.
            "server": {"url": f"https://127.0.0.1:{SERVERS_PORT}", "use_server_time": False},
            "tls": {"client_cert": f"{client}.pem", "client_key": f"{client}.key", "ca_cert": f"{SERVER}/server.pem"},
            "devices": [equipment | {"lfdi": self.lfdis[it], "init_kwargs": {"home": it}} for it in homes],
            "telemetry": {"post_rate_seconds": POLL_S},
            "connection": {"initial_delay_seconds": 1, "backoff_factor": 1},
            "discovery": {"enabled": False},
            "history": {"enabled": False},
            "subscription": {
                "enabled": client == self.subscriber,
                "notification_host": "127.0.0.1",
                "notification_external_host": "127.0.0.1",
                "notification_port": SUBSCRIBERS_PORT,
            },
        }
        write(f"{client}.json", json.dumps(settings))
        command = [PY20305, "-c", f"{client}.json", "--multicast-transport", "off"]
        self.launch(client, command, env=os.environ | {"PYTHONPATH": str(DRAWN)})

    def cut(self, matches: Iterable[str]) -> None:
        self.cuts += matches
        drop(*self.cuts)

    def mend(self, matches: Iterable[str]) -> None:
        for match in matches:
            self.cuts.remove(match)
        drop(*self.cuts)

    def applied(self, home: str, output: str) -> Applied:
        """Each change, from its first limit on."""
        log, changes = Path(f"{home}.applied"), list[tuple[float, float | None]]()
        for line in log.read_text().split("\n")[:-1] if log.exists() else ():
            at, its, watts = json.loads(line)
            if its == output and watts != (changes[-1][1] if changes else None):
                changes.append((at, watts))
        return changes
