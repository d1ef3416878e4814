"""Each sync of b0's disk takes 0.3 s. A `kept` state jumps every second or so, and each jump alone is saved in 0.6 s. But each now
costs further saves, for its permits, so the next jump is overdue and the inverter fails safe.

--without: the disk is fast.
"""

import os
import subprocess
import sys
from time import sleep

from rig.grids.three_buses import ThreeBuses
from rig.story import WITHOUT, main, needs

PROGRAM = """state trip(inverter; x: 0..1 starts 0) at inverter kept.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _).
next trip(I, 1) if inverter(I, B), voltage(B, V), V > 1.1.
next trip(I, 0) if inverter(I, B), voltage(B, V), V < 0.9.
limit(I, 5 - 5 * X) if trip(I, X).
"""


def story(poletop):
    cluster = ThreeBuses(poletop, PROGRAM, [1.0] * 3)
    record = cluster.record
    needs(lambda: record.computed("inverter/i0") == 5, "control")
    sleep(2)
    ms = 0 if WITHOUT else int(sys.argv[-1]) if sys.argv[-1].isdigit() else 300
    calls = "".join(f"int {it}(int fd) {{ usleep({ms}000); return syscall(SYS_{it}, fd); }}\n" for it in ("fsync", "fdatasync"))
    source = "#include <unistd.h>\n#include <sys/syscall.h>\n" + calls
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "slow.so", "-x", "c", "-"], input=source, text=True, check=True)
    cluster.stop("bus/b0")
    os.environ["LD_PRELOAD"] = os.path.abspath("slow.so")
    cluster.start("bus/b0")
    del os.environ["LD_PRELOAD"]
    sleep(8)
    needs(lambda: record.computed("inverter/i0") == 5, "control")
    before = len(record.of("inverter/i0"))
    for swing in range(16):
        cluster.pu[0] = (1.2, 0.8)[swing % 2]
        sleep(0.9 + swing % 5 * 0.1)
    values = [it["value"] for it in record.of("inverter/i0")[before:]]
    print(values)
    if 1 in values:
        yield f"{values.count(1)} fail-safes in 16 jumps"


main(story)
