"""inverter.py POLETOP FOLDER: a real py20305 is enrolled, limited, heard, stopped, and left on its default when the cluster dies."""

import itertools
import json
import re
import ssl
import subprocess
import sys
import time
from datetime import datetime
from http.client import HTTPException, HTTPSConnection
from pathlib import Path

from certificates import Authority, Issued
from rig.sep2 import Utility, two_controllers, wait_until

# py20305 polls no faster. The lease is the shortest that is allowed with that, so each poll brings a renewal.
TERMS = {"poll_s": 10, "post_s": 10, "clock_error_s": 2, "nominal_v": 240}
LEASE_S = 26
FAILSAFE, FIRST, SECOND = 1500, 3000, 2000
PIN = 111115
PROGRAM = f"""lease {LEASE_S} s.
table home(id; controller) at controller.
fact order(home; kw: number) at home.
output export_limit(home; kw: number) at home take min stop 0.
failsafe export_limit(H, {FAILSAFE / 1000}) if home(H, _).
export_limit(H, Kw) if order(H, Kw).
"""
# What its demonstration device reports: two readings, two fields of its status, and one of its settings.
INPUTS = {"power": ("kw", 10), "voltage": ("pu", 1), "mode": ("code", 1), "faults": ("bits", 1), "rating": ("kw", 10)}
DECLARATIONS = "".join(
    f"input {name}(home; {column}: number) at home optional fresh 10 min.\n" for name, (column, _) in INPUTS.items()
)


class Inverter:
    def __init__(self, folder: Path, url: str, own: Issued, root: Path) -> None:
        settings = {
            "server": {"url": url},
            "tls": {"client_cert": str(own.certificate), "client_key": str(own.key), "ca_cert": str(root)},
            "devices": [{"type": "print_demo", "lfdi": own.lfdi}],
            "registration_pins": {own.lfdi: PIN},
            "telemetry": {"post_rate_seconds": TERMS["post_s"]},
            "discovery": {"enabled": False},
        }
        (folder / "client.json").write_text(json.dumps(settings))
        self.log = folder / "client.log"
        command = [str(Path(sys.executable).with_name("py20305")), "-c", "client.json", "--multicast-transport", "off"]
        with self.log.open("w") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log, cwd=folder)

    def limits(self) -> list[tuple[float, int | None]]:
        """Each export limit that it has given its equipment, with when. `None` lifts the limit."""
        found = []
        for when, arguments in re.findall(r"(?m)^(\S+ \S+) .*\.update_exp_lim\((.*)\)$", self.log.read_text()):
            watts = re.search(r"'exp_lim_w': (\d+)", arguments)
            found.append((datetime.fromisoformat(when).timestamp(), int(watts[1]) if watts else None))
        return found

    def count(self, watts: int) -> int:
        return sum(limit == watts for _, limit in self.limits())


def shows_every_input(cluster: Utility) -> bool:
    def value(name: str) -> float | None:
        rows = json.loads(cluster.run(f"watch {name} --once --json").stdout or "{}").get("table", {}).get("rows")
        return float(rows[0][1]) if rows else None

    return all(value(name) == expected for name, (_, expected) in INPUTS.items())


def has_its_capability(address: str, own: Issued) -> bool:
    """No input is made of that, so it is read back as the client would read it."""
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    tls.set_ciphers("ECDHE-ECDSA-AES128-CCM8")
    tls.load_cert_chain(own.certificate, own.key)
    link = HTTPSConnection(address, context=tls, timeout=20)
    try:
        link.request("GET", f"/edev/{own.lfdi}/der/1/dercap")
        return b"<rtgMaxW>" in link.getresponse().read()
    except (OSError, HTTPException):
        return False
    finally:
        link.close()


def has_responded_to_the_stop(cluster: Utility) -> bool:
    """Only its response that it has started a control with the stop's value takes it past `sent`, unless it refuses."""
    shown = cluster.run("overrides stop --json").stdout
    standings = json.loads(shown)["overrides"][0]["confirmations"]["standings"] if shown else {}
    # It goes on reporting 10 kW.
    return standings.get("home/h1") in ("acknowledged", "contradicted")


def main(poletop: Path, folder: Path) -> None:
    authority = Authority(folder)
    own, server = authority.issue("inverter"), authority.issue("server")
    home = {"id": "h1", "controller": "s1", "sep2": own.lfdi, **TERMS}
    (folder / "order.rules").write_text(PROGRAM + DECLARATIONS)
    with Utility(poletop, folder, {"controller": two_controllers(), "home": [home]}) as cluster:
        cluster.install(server.certificate, server.key)
        cluster.start(*cluster.controllers)
        cluster.deploy_file(folder / "order.rules")
        address = cluster.start_server()
        inverter = Inverter(folder, f"https://{address}", own, authority.root)
        try:
            cluster.must(f"put order home=h1 kw={FIRST / 1000} --no-wait")
            wait_until("a limit, and two renewals", lambda: inverter.count(FIRST) >= 3)
            assert own.lfdi in cluster.must("facts")
            wait_until("its readings, status and settings", lambda: shows_every_input(cluster))
            wait_until("its capability", lambda: has_its_capability(address, own))
            # It cannot be confirmed before the client's next poll and post.
            cluster.must("stop")
            wait_until("the stop", lambda: inverter.count(0))
            wait_until("its response", lambda: has_responded_to_the_stop(cluster))
            assert "rejected its control" not in cluster.run("why h1").stdout
            cluster.must(f"put order home=h1 kw={SECOND / 1000} --no-wait")
            cluster.must("lift stop")
            wait_until("the second limit", lambda: inverter.count(SECOND))
            cluster.kill(*cluster.processes)
            time.sleep(LEASE_S)
        finally:
            inverter.process.kill()
            inverter.process.wait()

    limits = list(itertools.dropwhile(lambda limit: limit[1] == FAILSAFE, inverter.limits()))
    print(
        "Seconds from a lease after the cluster died, and watts:", [(round(at - time.time(), 1), w) for at, w in limits]
    )
    assert [watts for watts, _ in itertools.groupby(watts for _, watts in limits)] == [FIRST, 0, SECOND, FAILSAFE]


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]))
