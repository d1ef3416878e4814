"""A home posts a normal voltage, which the server saves. The server's disk then stalls. The home posts an over-voltage, is thanked with a 2xx,
and is cut to 0. The server is killed before the write has ended, and starts again. It recalls the older reading, and gives the home 5 kW by rule.

Right: a crash may cost time but no right answer. The home has 0, or at worst its fail-safe for want of a reading.
--without: the disk does not stall.
"""

import subprocess
import time
from pathlib import Path

from common import Client, Utility
from rig.story import WITHOUT, main, needs, until

PROGRAM = """lease 15 min.
table  home(id; controller)           at controller.
input  voltage(home; pu: 0.7..1.3)    at home optional fresh 30 min.
output export_limit(home; kw: number) at home take min stop 0.
failsafe export_limit(H, 1.5) if home(H, _).
export_limit(H, 5) if voltage(H, _).
export_limit(H, 0) if voltage(H, V), V > 1.1.
"""
# Each of SQLite's writes waits for as long as the file `stalled` is there.
STALL = """#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite64(int fd, const void *bytes, size_t count, off_t at) {
    while (!access("stalled", F_OK)) usleep(10000);
    return syscall(SYS_pwrite64, fd, bytes, count, at);
}
"""


def story(poletop):
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "stall.so", "-x", "c", "-"], input=STALL, text=True, check=True)
    cluster = Utility(poletop, {"h1": {"poll_s": 60, "post_s": 300}})
    cluster.deploy(PROGRAM)
    cluster.wrappers["server"] = ["env", f"LD_PRELOAD={Path('stall.so').resolve()}"]
    cluster.serve_clients()
    client = Client(cluster, "h1")
    needs(client.poll, "a poll", gap=0.5)
    client.post(29, 240)
    needs(lambda: client.polled() == 5000, "the limit", gap=0.5)
    time.sleep(2)
    if not WITHOUT:
        Path("stalled").touch()
    client.post(29, 270)
    needs(lambda: client.polled() == 0, "the cut", gap=0.5)
    cluster.kill("server")
    Path("stalled").unlink(missing_ok=True)
    cluster.serve_clients()
    if until(lambda: client.polled() == 5000, 12, 0.5):
        yield "the last voltage that it posted is 1.125 pu, and the home has been raised from 0 to 5000 W"


main(story)
