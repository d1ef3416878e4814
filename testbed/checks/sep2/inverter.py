"""inverter.py POLETOP FOLDER: a real py20305 is enrolled, limited, stopped, and left on its default when the cluster dies."""

import itertools
import json
import re
import subprocess
import sys
import time
from datetime import datetime
from pathlib import Path

from certificates import Authority, Issued
from cluster import Cluster, two_controllers, wait_until

# py20305 polls no faster. The lease is the shortest that is allowed with that, so each poll brings a renewal.
TERMS = {"poll_s": 10, "post_s": 10, "clock_error_s": 2}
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


def main(poletop: Path, folder: Path) -> None:
    authority = Authority(folder)
    own, server = authority.issue("inverter"), authority.issue("server")
    home = {"id": "h1", "controller": "s1", "sep2": own.lfdi, **TERMS}
    (folder / "order.rules").write_text(PROGRAM)
    with Cluster(poletop, folder, {"controller": two_controllers(), "home": [home]}) as cluster:
        cluster.install(server.certificate, server.key)
        cluster.start_controllers()
        cluster.deploy(folder / "order.rules")
        inverter = Inverter(folder, f"https://{cluster.start_server()}", own, authority.root)
        try:
            cluster.run("put", "order", "home=h1", f"kw={FIRST / 1000}", "--no-wait")
            wait_until("a limit, and two renewals", lambda: inverter.count(FIRST) >= 3)
            assert own.lfdi in cluster.run("facts")
            # It cannot be confirmed before the client's next poll and post.
            cluster.run("stop", exits=(0, 4))
            wait_until("the stop", lambda: inverter.count(0))
            cluster.run("put", "order", "home=h1", f"kw={SECOND / 1000}", "--no-wait")
            cluster.run("lift", "stop")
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
