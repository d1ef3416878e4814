"""b0 has two inverters with `kept` states, and a disk on which each sync takes 0.3 s. One inverter is moved to b1. b0 takes permit after permit instead of letting go,
and the inverter stays in fail-safe.

--without: the disk is fast.
"""

from time import sleep

from rig.grids.three_buses import ThreeBuses
from rig.story import WITHOUT, main, needs, until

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
    import os
    import subprocess
    import sys

    cluster.must("grid put inverter id=i3 bus=b0")
    ms = 0 if WITHOUT else int(sys.argv[-1]) if sys.argv[-1].isdigit() else 300
    calls = "".join(f"int {it}(int fd) {{ usleep({ms}000); return syscall(SYS_{it}, fd); }}\n" for it in ("fsync", "fdatasync"))
    source = "#include <unistd.h>\n#include <sys/syscall.h>\n" + calls
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "slow.so", "-x", "c", "-"], input=source, text=True, check=True)
    cluster.stop("bus/b0")
    os.environ["LD_PRELOAD"] = os.path.abspath("slow.so")
    cluster.start("bus/b0")
    del os.environ["LD_PRELOAD"]
    sleep(10)
    needs(lambda: record.computed("inverter/i0") == 5, "control")
    permits = cluster.log("bus/b0").count("has permit")
    cluster.move("i0", "b1")
    has_moved = until(lambda: record.last("inverter/i0")["gateway"] == "bus/b1", 45)
    permits = cluster.log("bus/b0").count("has permit") - permits
    print(f"its last write came {record.last('inverter/i0')['at'] - cluster.moved_at:.1f} s after the move; {permits} permits")
    if not has_moved:
        cluster.show("status")
        yield f"after 45 s and {permits} permits b0 has not let go, and i0 is {record.state('inverter/i0')}"


main(story)
