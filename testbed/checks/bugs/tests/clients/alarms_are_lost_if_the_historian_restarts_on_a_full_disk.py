"""While the historian's disk is full, an under-voltage alarm is raised and listed, and its cause ends. The historian is
restarted. The alarm, which nobody has acknowledged, is gone, and its number is given to another. With --without the
disk is not full.
"""

import contextlib
import ctypes
import os
from time import sleep

from rig.grids.street import one_inverter, rated
from rig.story import WITHOUT, Void, main, needs


def story(poletop):
    if ctypes.CDLL(None).unshare(0x20000) or os.system(
        "mount --make-rprivate / && mkdir history && mount -t tmpfs -o size=8m none history"
    ):
        raise Void("no small disk can be mounted")
    c, inverter = one_inverter(poletop, rated(failsafe_kw=0), 103)
    c.historian()
    sleep(4)

    def fill():
        with contextlib.suppress(OSError), open("history/filler", "ab", buffering=0) as filler:
            while not WITHOUT:
                filler.write(bytes(4096))

    for _ in range(100):
        fill(), sleep(0.05)
    low = lambda: next((it for it in c.alarms() if "under 0.95" in it["message"]), None)
    inverter.pu = 0.9
    needs(low, "the alarm", gap=0.3)
    inverter.pu = 1
    alarm = needs(lambda: (it := low())["cleared_ms"] and it, "its end", gap=0.3)
    c.stop("historian")
    os.unlink("history/filler")
    c.historian()
    c.kill("p1", "p3", "s3")
    sleep(15)
    listed = {it["id"]: it["message"] for it in c.alarms()}
    print(f"before the restart: {alarm['id']}: {alarm['message']}\nafter it: {listed}")
    return (
        []
        if low()
        else [
            f"alarm {alarm['id']} was never acknowledged, and is neither listed nor logged; that number is now {listed.get(alarm['id'])!r}"
        ]
    )


main(story)
