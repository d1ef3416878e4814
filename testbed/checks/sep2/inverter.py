"""inverter.py STAND_IN FOLDER: a real py20305 is enrolled, limited, and left on its default control when the server dies."""

import itertools
import json
import re
import subprocess
import sys
import time
from datetime import datetime
from pathlib import Path

from certificates import Authority, Issued
from utility import PIN, Utility, write

# py20305 polls no faster. The lease is the shortest that is allowed with that, so each poll brings a renewal.
TERMS = {"poll_s": 10, "post_s": 10, "clock_error_s": 2, "lease_s": 26}
FAILSAFE, FIRST, SECOND = 1500, 3000, 700
PATIENCE_S = 90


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


def lease_until_applied(utility: Utility, inverter: Inverter, lfdi: str, version: int, watts: int, times: int) -> int:
    """Renews a limit until so many controls have brought it, and gives the end of the last lease."""
    deadline = time.monotonic() + PATIENCE_S
    while True:
        expires = int(time.time()) + TERMS["lease_s"]
        if lfdi in utility.devices:
            utility.order(write(lfdi, "export_limit", version, FAILSAFE, (watts, expires)))
        if inverter.count(watts) >= times:
            return expires
        assert time.monotonic() < deadline, f"it was given {watts} W fewer than {times} times: {inverter.limits()}"
        time.sleep(0.2)


def main(stand_in: Path, folder: Path) -> None:
    authority = Authority(folder)
    own, utility = authority.issue("inverter"), Utility(stand_in, authority, TERMS)
    utility.expect(own.lfdi, "direct", own.lfdi)
    inverter = Inverter(folder, utility.url, own, authority.root)
    try:
        lease_until_applied(utility, inverter, own.lfdi, 1, FIRST, times=3)
        expires = lease_until_applied(utility, inverter, own.lfdi, 2, SECOND, times=1)
        utility.stop()
        time.sleep(expires - time.time())
    finally:
        utility.stop()
        inverter.process.kill()
        inverter.process.wait()

    limits = list(itertools.dropwhile(lambda limit: limit[1] == FAILSAFE, inverter.limits()))
    print("Seconds from the end of the last lease, and watts:", [(round(at - expires, 1), w) for at, w in limits])
    assert [watts for watts, _ in itertools.groupby(watts for _, watts in limits)] == [FIRST, SECOND, FAILSAFE]
    responses = [report["response"] for report in utility.reports if "response" in report]
    assert any(each["status"] == 2 and each["values"] == {"export_limit": FIRST} for each in responses), responses
    assert any("readings" in report for report in utility.reports), utility.reports
    forms = {report["form"][0] for report in utility.reports if "form" in report}
    assert forms >= {"capability", "settings", "status"}, forms


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]))
