"""On a machine whose zone file is a copy and not a link, or whose TZ is a rule, the historian takes UTC for good, and
says nothing.

docs/history.md says that its dates are in the machine's zone. The command line on the same machine prints local
times, so `why --at 14:30` and the daily totals are hours away from what the operator means.

It should keep the machine's zone, or warn that it has no name and that the file `timezone` must be written.
"""

import shutil
import time
from pathlib import Path

from rig.grids.yard import CAPPED, Yard
from rig.modbus import free_port
from rig.story import WITHOUT, main, needs


def story(poletop):
    cluster = Yard(poletop, {"pv1": ""}, CAPPED)
    shutil.copy("/usr/share/zoneinfo/America/Chicago", Path("localtime"))
    cluster.zone = "America/Chicago" if WITHOUT else f":{Path.cwd()}/localtime"
    cluster.spawn("historian", ["historian", "history", "--listen", f"127.0.0.1:{free_port()}"])
    file = Path("history/timezone")
    needs(lambda: file.exists() or cluster.processes["historian"].poll() is not None, "the historian", gap=0.2)
    time.sleep(2)
    if "zone" not in cluster.log("historian") and file.read_text().strip() == "UTC":
        return "on a machine that keeps Chicago's time, the historian chose UTC with no warning"


main(story)
